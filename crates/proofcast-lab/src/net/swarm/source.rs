//! Sends the checker's synthetic stream to the splitters' UDP inputs.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::time::SystemTime;

use anyhow::ensure;
use proofcast_proto::{CHUNK_SIZE, Time};

use super::{create_history, create_shared_source};
use crate::net::clock::StreamClock;
use crate::net::history_file::{Entry, Writer};
use crate::plan::Plan;

/// Each rendition after the lowest goes to the next port of each output.
///
/// Latencies count from the schedule, so the history holds only how well it was kept.
pub async fn run_source(
    plan: &Plan,
    outputs: &[SocketAddr],
    stream_start: SystemTime,
    history_path: &Path,
) -> anyhow::Result<()> {
    let (clock, source) = (
        StreamClock::from_wall_time(stream_start),
        create_shared_source(plan),
    );
    let mut senders = Vec::new();
    for output in outputs {
        let port_count = source.feeds().values().count();
        ensure!(
            u16::try_from(usize::from(output.port()) + port_count - 1).is_ok(),
            "{port_count} renditions need as many ports from {output} on"
        );
        let local_ip: IpAddr = if output.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        senders.push((UdpSocket::bind((local_ip, 0))?, output, false));
    }
    // A blocking send to a host without power would stall the other hosts' feeds.
    senders
        .iter()
        .try_for_each(|(socket, ..)| socket.set_nonblocking(true))?;
    let history = create_history(history_path, &plan.scenario, stream_start, Writer::Source)?;
    history.wait_for_start(clock, Time::ZERO).await;
    tokio::spawn(history.clone().record_lags());
    for write in source
        .writes()
        .iter()
        .take_while(|write| write.at < plan.end_at)
    {
        clock.sleep_until(write.at).await;
        for datagram in source
            .create_bytes(write.packets.clone())
            .chunks(CHUNK_SIZE)
        {
            for (socket, output, has_failed) in &mut senders {
                let port = output.port() + write.rendition.as_usize() as u16;
                let output = SocketAddr::new(output.ip(), port);
                if let Err(error) = socket.send_to(datagram, output)
                    && !std::mem::replace(has_failed, true)
                {
                    eprintln!("cannot send to {output}, continuing: {error}");
                }
            }
        }
    }
    history.write_entries([Entry::End]);
    history.check_output()
}
