use super::*;

/// Four streams of 49 contents in 170 ms.
const RATE_KBPS: u32 = 13_200;

/// The members with the lower numbers share a prefix.
fn create_requester(number: u8, rendition: u8) -> Requester {
    Requester {
        session: SessionId(number.into()),
        team_index: rendition.into(),
        prefix: Some([198, 51, number / 10, 0].into()),
        has_udp: true,
        entered_team_at: Time::ZERO + millis(number.into()),
        rendition: RenditionIndex(rendition),
        stream_ratio: [0.25, 1.0][usize::from(rendition)],
    }
}

/// Runs `block_indices` with the standing requests of `members`, each a number and a rendition. Returns the
/// members that then await a block, each with whether it gets that.
fn run_blocks(
    budget: &mut FallbackBudget,
    block_indices: std::ops::Range<u32>,
    members: &[(u8, u8)],
) -> Vec<(SessionId, bool)> {
    let mut now = Time::ZERO;
    for index in block_indices {
        now = Time::ZERO + millis(170) * index;
        for &(number, rendition) in members {
            let requester = create_requester(number, rendition);
            budget.record_standing_request(now, requester, false);
            budget.take_reply(now, requester, 2, false, Duration::ZERO);
        }
        budget.allocate_rate(now, 49, RATE_KBPS);
    }
    Vec::from_iter(budget.list_pushed_members(now))
}

/// Returns a budget that knows the stream's rate.
fn create_budget() -> FallbackBudget {
    let mut budget = FallbackBudget::new(Time::ZERO, RATE_KBPS);
    run_blocks(&mut budget, 0..60, &[]);
    budget
}

#[test]
fn standing_request_from_another_prefix_ends_no_pushes() {
    let mut budget = create_budget();
    let pushed = run_blocks(&mut budget, 60..90, &[(0, 1), (1, 1), (2, 1)]);
    assert!(pushed.len() >= 2, "{pushed:?}");
    let members = [(0, 1), (1, 1), (2, 1), (10, 1), (20, 1)];
    let refused = [10, 20].map(|number| (SessionId(number), false));
    assert_eq!(
        run_blocks(&mut budget, 90..91, &members),
        [&pushed[..], &refused].concat()
    );
    assert_eq!(run_blocks(&mut budget, 91..120, &members), pushed);
}

#[test]
fn member_whose_higher_rendition_does_not_fit_is_the_one_that_is_refused() {
    let mut budget = create_budget();
    let mut members = Vec::from_iter((0..11).map(|number| (number, 0)));
    let pushed = run_blocks(&mut budget, 60..90, &members);
    members[0].1 = 1;
    let refused = Vec::from_iter(pushed.iter().map(|(id, _)| (*id, *id != SessionId(0))));
    assert_eq!(run_blocks(&mut budget, 90..91, &members), refused);
    assert_eq!(run_blocks(&mut budget, 91..99, &members), pushed[1..]);
}

#[test]
fn paused_member_keeps_its_reservation_and_gets_no_push() {
    let mut budget = create_budget();
    run_blocks(&mut budget, 60..90, &[(0, 1)]);
    let now = Time::ZERO + millis(170) * 90;
    budget.record_standing_request(now, create_requester(0, 1), true);
    budget.allocate_rate(now, 49, RATE_KBPS);
    assert_eq!(budget.list_pushed_members(now).count(), 0);
    assert!(budget.is_established(now, SessionId(0), 49));
}
