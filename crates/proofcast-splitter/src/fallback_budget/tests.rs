use proofcast_proto::millis;

use super::*;

const BLOCK_COUNT: usize = 60;

fn create_requester(number: u8, prefix: u8, team_index: usize, has_udp: bool) -> Requester {
    Requester {
        session: SessionId(number.into()),
        team_index,
        prefix: Some([198, 51, prefix, 0].into()),
        has_udp,
        entered_team_at: Time::ZERO + millis(number.into()),
        rendition: RenditionIndex::LOWEST,
        stream_ratio: 1.0,
    }
}

/// Each member requests its count of every block of 49 contents, from a budget of 4 streams.
/// Returns how many of the last `BLOCK_COUNT` requests of each were served.
fn count_served(members: &[(Requester, usize)]) -> Vec<usize> {
    let (mut budget, mut counts) = (
        FallbackBudget::new(Time::ZERO, 13_200),
        vec![0; members.len()],
    );
    for index in 0..BLOCK_COUNT * 2 {
        let now = Time::ZERO + millis(170) * index as u32;
        budget.allocate_rate(now, 49, 13_200);
        for ((requester, content_count), count) in members.iter().zip(&mut counts).rev() {
            *count += usize::from(
                budget.take_reply(now, *requester, *content_count, false, Duration::ZERO)
                    && index >= BLOCK_COUNT,
            );
        }
    }
    counts
}

#[test]
fn whole_viewers_are_served_or_refused_and_light_demand_is_still_served() {
    let mut members =
        Vec::from_iter((0..6).map(|number| (create_requester(number, number, 0, number < 4), 49)));
    members.push((create_requester(6, 6, 0, true), 3));
    assert_eq!(
        count_served(&members),
        [1, 0, 0, 0, 1, 1, 1].map(|count| count * BLOCK_COUNT)
    );
}

#[test]
fn neither_one_prefix_nor_one_team_takes_the_budget() {
    let members = [(0, 0), (0, 0), (0, 0), (1, 0), (2, 0), (3, 1)]
        .into_iter()
        .zip(0..);
    let members =
        members.map(|((prefix, team), number)| (create_requester(number, prefix, team, false), 49));
    assert_eq!(
        count_served(&Vec::from_iter(members)),
        [1, 0, 0, 1, 0, 1].map(|count| count * BLOCK_COUNT)
    );
}

#[test]
fn no_priority_exhausts_the_budget_of_a_higher_one() {
    let (mut budget, mut session_count) = (FallbackBudget::new(Time::ZERO, 200_000), 0);
    let heavy_count = MAX_LIGHT_DEMAND as usize + 1;
    // Lowest first: a light demand, a heavy one, a last chance, and a member without UDP.
    for (content_count, is_urgent, has_udp) in [
        (1, false, true),
        (heavy_count, false, true),
        (1, true, true),
        (1, false, false),
    ] {
        let is_granted = |_: &usize| {
            session_count += 1;
            let requester = Requester {
                session: SessionId(session_count),
                ..create_requester(0, 0, 0, has_udp)
            };
            budget.take_reply(
                Time::ZERO,
                requester,
                content_count,
                is_urgent,
                Duration::ZERO,
            )
        };
        let granted_count: usize = (std::iter::repeat(content_count).take_while(is_granted)).sum();
        assert!(granted_count >= 600, "{granted_count}");
    }
    assert_eq!(
        budget.granted_chunk_count(),
        7_500_000 / CHUNK_WIRE_SIZE as u64
    );
    assert_eq!(budget.refused_chunk_count(), 3 + heavy_count as u64);
}

#[test]
fn scarce_budget_goes_to_the_oldest_members_without_udp() {
    let members = [
        (17, false),
        (0, true),
        (3, false),
        (19, false),
        (9, false),
        (12, false),
    ]
    .map(|(number, has_udp)| {
        let requester = Requester {
            session: SessionId(100 - u64::from(number)),
            ..create_requester(number, number, 0, has_udp)
        };
        (requester, 49)
    });
    assert_eq!(
        count_served(&members),
        [0, 0, 1, 0, 1, 1].map(|count| count * BLOCK_COUNT)
    );
}

#[test]
fn older_members_that_start_to_request_take_nothing_from_a_served_one() {
    let mut budget = FallbackBudget::new(Time::ZERO, 13_200);
    let honest = create_requester(9, 9, 0, false);
    for index in 0..BLOCK_COUNT as u32 * 2 {
        let now = Time::ZERO + millis(170) * index;
        budget.allocate_rate(now, 49, 13_200);
        // Each liar stays below a flood.
        for number in (0..8).filter(|_| index >= BLOCK_COUNT as u32) {
            for _ in 0..2 {
                budget.take_reply(
                    now,
                    create_requester(number, number, 0, false),
                    49,
                    true,
                    Duration::ZERO,
                );
            }
        }
        assert!(
            budget.take_reply(now, honest, 49, false, Duration::ZERO),
            "block {index}"
        );
    }
}

/// SEC-11: a liar that came first sends what an honest viewer without UDP would send.
#[test]
#[should_panic(expected = "SEC-11")]
fn earlier_liars_from_many_prefixes_leave_room_for_an_honest_member() {
    let members =
        Vec::from_iter((0..5).map(|number| (create_requester(number, number, 0, false), 49)));
    assert_eq!(count_served(&members)[4], BLOCK_COUNT, "SEC-11");
}

#[test]
fn flood_gets_nothing() {
    let flooder = (create_requester(0, 0, 0, false), 49);
    let counts = count_served(
        &[
            [flooder; 6].as_slice(),
            &[(create_requester(1, 1, 0, true), 49)],
        ]
        .concat(),
    );
    assert_eq!(counts, [0, 0, 0, 0, 0, 0, BLOCK_COUNT]);
}

#[test]
fn reply_that_would_wait_too_long_for_the_uplink_is_refused() {
    for (has_udp, backlog_ms, is_granted) in [
        (true, 100, true),
        (true, 200, false),
        (false, 200, true),
        (false, 400, false),
    ] {
        let requester = Requester {
            session: SessionId(1),
            team_index: 0,
            prefix: None,
            has_udp,
            entered_team_at: Time::ZERO,
            rendition: RenditionIndex::LOWEST,
            stream_ratio: 1.0,
        };
        let mut budget = FallbackBudget::new(Time::ZERO, 25_000);
        assert_eq!(
            budget.take_reply(Time::ZERO, requester, 1, false, millis(backlog_ms)),
            is_granted
        );
    }
}
