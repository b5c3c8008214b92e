use std::sync::Arc;

use proofcast_proto::wire::Resume;
use proofcast_proto::{Certificate, ConnectionId, Slot};

use proofcast_proto::wire::TicketError;

use super::*;
use crate::event::BanKey;
use crate::record::{Location, MemberRecord};
use crate::test_support::{create_config, create_root_key};

const MEMBER_NUMBER: u16 = 0;
const FORGER_NUMBER: u16 = 66;

impl JoinRequest {
    /// Returns a first join with the identity of [`MemberRecord::create_numbered`].
    pub fn create_numbered(number: u16) -> Self {
        let [high, low] = number.to_be_bytes();
        Self {
            connection: Connection {
                id: ConnectionId(number.into()),
                address: ([10, 0, high, low], 1).into(),
                transport_address: ([10, 0, high, low], 1).into(),
                peer_id: MemberRecord::create_numbered(number).peer_id,
                session: None,
            },
            join: Join::default(),

            applicant: None,
        }
    }
}

fn decide_join(
    controller: &mut AdmissionController,
    request: &JoinRequest,
    service: Service,
) -> Result<Decision, Refusal> {
    run_in_group(service, |conditions, members| {
        controller.decide_join(request, conditions, members)
    })
}

/// The group has one member, and one banned forger whose account is all ones.
fn run_in_group<T>(service: Service, action: impl FnOnce(JoinConditions, &MemberTable) -> T) -> T {
    let (config, mut bans, mut members) =
        (create_config(0), BanSet::default(), MemberTable::default());
    let peer_id = MemberRecord::create_numbered(FORGER_NUMBER).peer_id;
    bans.insert_key(BanKey {
        peer_id,
        account: Some(AccountId([1; 32])),
        is_pardon: false,
    });
    members.resize_teams(1);
    let location = Location {
        team_index: 0,
        slot: Slot(0),
    };
    members.insert_record(
        Time::ZERO,
        location,
        MemberRecord::create_numbered(MEMBER_NUMBER),
    );
    let conditions = JoinConditions {
        unix_time_s: 0,
        service,
        match_state: MatchState::default(),
        signed_match_end: None,
        late_report_match: None,
        has_vacancy: true,
        shard_lags: &ShardLags::default(),
        bans: &bans,
        ban_debts: &BanDebts::default(),
        revocations: &RevocationList::new(config.stream),
        now: Time::ZERO,
        addresses: &GroupAddresses::new(config.servers.clone(), 0),
        can_host: false,
        offers_media: true,
        directory: &Directory::new(&config),
    };
    action(conditions, &members)
}

#[test]
fn each_service_level_admits_one_more_kind_of_viewer_and_none_admits_a_forger() {
    let mut controller = AdmissionController::new(&create_config(0));
    let requests = [
        (MEMBER_NUMBER, true),
        (1, false),
        (2, true),
        (FORGER_NUMBER, false),
    ]
    .map(|(number, resumes)| {
        let mut request = JoinRequest::create_numbered(number);
        request.join.resume = resumes.then(|| {
            Box::new(Resume {
                match_number: MatchState::default().number,
                session: SessionId(MEMBER_NUMBER.into()),
                control_stream: None,

                ..Resume::default()
            })
        });
        request
    });
    let services = [
        Service::Standby { active_index: None },
        Service::Members,
        Service::MembersAndNewViewers,
        Service::Everyone,
    ];
    for (level, service) in services.into_iter().enumerate() {
        let results = requests
            .each_ref()
            .map(|request| decide_join(&mut controller, request, service).is_ok());
        assert_eq!(
            results,
            [0, 1, 2, 3].map(|index| index < level),
            "{service:?}"
        );
    }
}

#[test]
fn ticket_or_own_monitor_credential_is_required_and_a_banned_account_is_refused() {
    let mut config = create_config(0);
    config.ticket_verifier = Some(Arc::new(|ticket, _| {
        Ok(AccountId([ticket.parse().unwrap(); 32]))
    }));
    let mut controller = AdmissionController::new(&config);
    let guilty_peer = MemberRecord::create_numbered(FORGER_NUMBER).peer_id;
    for (ticket, certified_number, expected) in [
        (
            None,
            None,
            Some(Refusal::InvalidTicket(TicketError::Missing)),
        ),
        (
            Some("1"),
            None,
            Some(Refusal::AccountBanned { guilty_peer }),
        ),
        (Some("2"), None, None),
        (None, Some(5), None),
        (Some("2"), Some(6), Some(Refusal::InvalidCredential)),
    ] {
        let mut request = JoinRequest::create_numbered(5);
        request.join.ticket = ticket.map(str::to_owned);
        request.join.monitor_credential = certified_number.map(|number| {
            Certificate::issue(
                &create_root_key(),
                Role::Monitor,
                MemberRecord::create_numbered(number).peer_id,
            )
        });
        assert_eq!(
            decide_join(&mut controller, &request, Service::Everyone).err(),
            expected
        );
    }
}

#[test]
fn waiting_pass_excuses_only_the_expiry_of_a_ticket_of_its_account() {
    let mut config = create_config(0);
    config.ticket_verifier = Some(Arc::new(|ticket, ticket_use| {
        let number = match ticket.strip_prefix("expired ") {
            Some(_) if !ticket_use.allows_expired => return Err(TicketError::Expired),
            number => number.unwrap_or(ticket).parse(),
        };
        Ok(AccountId([number.or(Err(TicketError::Malformed))?; 32]))
    }));
    let controller = AdmissionController::new(&config);
    let mut request = JoinRequest::create_numbered(5);
    for (ticket, expected) in [
        (Some("2"), Ok(2)),
        (Some("expired 2"), Ok(2)),
        (None, Err(TicketError::Missing)),
        (Some("forged"), Err(TicketError::Malformed)),
        (Some("expired 3"), Err(TicketError::Expired)),
        (Some("3"), Ok(3)),
        (Some("expired 3"), Ok(3)),
    ] {
        request.join.ticket = ticket.map(str::to_owned);
        let pass = run_in_group(Service::Everyone, |conditions, _| {
            assert_eq!(
                controller.accounts.find_account(&request, conditions),
                expected.map(|number| Some(AccountId([number; 32])))
            );
            controller.issue_waiting_pass(&request, conditions)
        });
        if let Ok(pass) = pass {
            request.join.waiting_pass = pass.map(|(_, pass)| Box::new(pass));
        }
    }
    for (number, has_ended, unix_time_s, expected) in [
        (1, false, 86_400, true),
        (1, true, WaitingPass::LIFETIME_S, true),
        (1, true, WaitingPass::LIFETIME_S + 1, false),
        (2, false, 86_400, false),
    ] {
        let match_state = MatchState {
            number: MatchNumber(number),
            has_ended,
        };
        let result = run_in_group(Service::Everyone, |conditions, _| {
            controller.accounts.find_account(
                &request,
                JoinConditions {
                    match_state,
                    unix_time_s,
                    ..conditions
                },
            )
        });
        assert_eq!(
            result.is_ok(),
            expected,
            "{match_state:?} at {unix_time_s} s"
        );
    }
}

#[test]
fn prefix_limit_spares_known_identities_and_only_admissions_use_rejoin_tokens() {
    let mut config = create_config(0);
    config.limits.prefix_join_burst = Some(2);
    let mut controller = AdmissionController::new(&config);
    let results = [1, 2, 3, 256, MEMBER_NUMBER].map(|number| {
        decide_join(
            &mut controller,
            &JoinRequest::create_numbered(number),
            Service::Everyone,
        )
        .is_ok()
    });
    assert_eq!(results, [true, true, false, true, true]);

    let (request, mut attempt_count) = (JoinRequest::create_numbered(MEMBER_NUMBER), 0);
    while let Ok(Decision::Admit(applicant)) =
        decide_join(&mut controller, &request, Service::Everyone)
    {
        attempt_count += 1;
        if attempt_count > 20 {
            controller.record_admission(Time::ZERO, applicant);
        }
    }
    assert_eq!(attempt_count, 30);
}
