//! The link classes of each population.

use crate::config::Time;

#[derive(Clone, Copy, PartialEq)]
pub enum Nat {
    Open,
    PortRestricted,
    Symmetric,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub share: f64,
    pub uplink_kbps: f64,
    pub downlink_kbps: f64,
    pub delay: Time,
    pub jitter: Time,
    pub loss: f64,
    pub outage_interval: Time,
    pub outage: Time,
    pub queue: Time,
    pub nat: Nat,
}

pub fn get_population(name: &str) -> Vec<Link> {
    use Nat::*;
    let link = |share,
                uplink_kbps,
                downlink_kbps,
                delay,
                jitter,
                loss,
                interval_s: f64,
                outage,
                queue,
                nat| Link {
        share,
        uplink_kbps,
        downlink_kbps,
        delay,
        jitter,
        loss,
        outage_interval: interval_s * 1e3,
        outage,
        queue,
        nat,
    };
    let mut links = vec![
        link(0.22, 50e3, 200e3, 6., 2., 0.0005, 1e9, 0., 50., Open),
        link(
            0.33,
            20e3,
            120e3,
            12.,
            8.,
            0.004,
            25.,
            100.,
            200.,
            PortRestricted,
        ),
        link(
            0.25,
            10e3,
            50e3,
            18.,
            10.,
            0.005,
            20.,
            100.,
            100.,
            PortRestricted,
        ),
        link(0.10, 5e3, 25e3, 30., 30., 0.015, 10., 150., 300., Open),
        link(
            0.10,
            1e3,
            12e3,
            25.,
            10.,
            0.005,
            30.,
            100.,
            500.,
            PortRestricted,
        ),
    ];
    match name {
        "match_night" => {}
        "vdsl" => links
            .iter_mut()
            .zip([12e3, 10e3, 8e3, 5e3, 1e3])
            .for_each(|(link, rate)| link.uplink_kbps = rate),
        "narrow" => links[2..]
            .iter_mut()
            .for_each(|link| link.downlink_kbps = 4.5e3),
        "distant" => links.iter_mut().for_each(|link| link.delay += 25.),
        "mobile" => {
            links.iter_mut().for_each(|link| link.share *= 0.7);
            links.push(link(
                0.3, 300., 20e3, 35., 25., 0.01, 15., 150., 400., Symmetric,
            ));
        }
        _ => panic!("unknown population {name}"),
    }
    links.push(link(0., 200e3, 200e3, 3., 0., 0., 1e9, 0., 20., Open));
    links
}
