//! Record sets that exchange their messages in virtual time.

mod edges;
mod exchange;
mod holders;
mod rates;
mod retention;
mod stolen_edge_key;

use std::collections::BTreeSet;
use std::sync::Arc;

use proofcast_proto::wire::{AccountPass, AccountSealKey, TicketError, encode_message};
use proofcast_proto::{
    AccountId, Accusation, BlockId, Certificate, Content, ContentKind, EpochCertificate, Evidence,
    MatchNumber, Proof, RelayStatement, Revocation, Role, SecretKey, StreamId,
};

use super::RecordOutput::{Apply, Commit, Confirm, Merge};
use super::*;
use crate::{NodeEntry, NodeTable, TICK_INTERVAL};

const LOADED: RecordInput = RecordInput::Loaded {
    read_at: Time::ZERO,
};
const ACCOUNT_NAME: &str = "account";
const REPORTER: SessionId = SessionId(5);

/// Processes with a key each. A group whose name starts with `edge` is one of edges.
struct Site {
    now: Time,
    configs: Vec<RecordConfig>,
    sets: Vec<RecordSet>,
    /// What each has passed to its driver.
    outputs: Vec<Vec<RecordOutput>>,
    /// The pairs of a sender and a receiver whose messages are lost.
    broken_links: BTreeSet<(usize, usize)>,
    /// The processes whose spools sync each ban at once.
    syncing_indices: BTreeSet<usize>,
    /// The sender, the receiver and the size of each message.
    sent_sizes: Vec<(usize, usize, usize)>,
}

impl Site {
    /// `group_names` has the group of each process. No message has been sent.
    fn new(group_names: &[&str]) -> Self {
        let configs = Vec::from_iter((0..group_names.len()).map(|i| create_config(group_names, i)));
        Self {
            now: Time::ZERO,
            sets: Vec::from_iter(
                configs
                    .iter()
                    .map(|config| RecordSet::new(config.clone(), 1)),
            ),
            outputs: configs.iter().map(|_| Vec::new()).collect(),
            configs,
            broken_links: BTreeSet::new(),
            syncing_indices: BTreeSet::new(),
            sent_sizes: Vec::new(),
        }
    }

    /// Returns three core nodes of one group.
    fn create_group(loaded_indices: &[usize]) -> Self {
        let mut site = Self::new(&["main"; 3]);
        for index in loaded_indices {
            site.apply_input(*index, LOADED);
        }
        site.outputs.iter_mut().for_each(Vec::clear);
        site
    }

    /// Returns processes that have caught up, and whose spools work.
    fn start(group_names: &[&str]) -> Self {
        let mut site = Self::new(group_names);
        site.syncing_indices = (0..group_names.len()).collect();
        for index in 0..group_names.len() {
            if site.sets[index].is_core() {
                site.apply_input(index, LOADED);
            }
        }
        site.run_for(300);
        assert!(site.sets.iter().all(|set| !set.is_stale(site.now)));
        site.outputs.iter_mut().for_each(Vec::clear);
        site
    }

    /// Starts a new process, which recovers what the old one has spooled if `keeps_disk`.
    fn restart_node(&mut self, index: usize, keeps_disk: bool) {
        let process_id = self.sets[index].process_id + 1_000;
        self.sets[index] = RecordSet::new(self.configs[index].clone(), process_id);
        let outputs = std::mem::take(&mut self.outputs[index]).into_iter();
        for output in outputs.filter(|_| keeps_disk) {
            let input = match output {
                Commit(ban) => RecordInput::Recovered(DurableRecord::Ban(ban)),
                Merge(record) => RecordInput::Recovered(record),
                RecordOutput::SpoolQuarantine(bytes) => RecordInput::QuarantineRecovered(bytes),
                _ => continue,
            };
            self.sets[index].handle_input(self.now, input);
        }
    }

    /// Loses every message from and to the process.
    fn isolate_node(&mut self, index: usize) {
        let links = (0..self.sets.len()).flat_map(|other| [(index, other), (other, index)]);
        self.broken_links.extend(links);
    }

    fn run_for(&mut self, duration_ms: u64) {
        let end = self.now + millis(duration_ms);
        while self.now < end {
            self.now = self.now + TICK_INTERVAL;
            for index in 0..self.sets.len() {
                self.apply_input(index, RecordInput::Tick { is_active: false });
            }
        }
    }

    /// Delivers messages until none is left.
    fn apply_input(&mut self, index: usize, input: RecordInput) {
        let mut inputs = VecDeque::from([(index, input)]);
        while let Some((index, input)) = inputs.pop_front() {
            for output in apply_input(&mut self.sets[index], self.now, input) {
                if let RecordOutput::Send(node_index, message) = output {
                    let entry = self.configs[index].get_entry(node_index);
                    let is_receiver = |config: &RecordConfig| config.table.own_entry() == entry;
                    let receiver = self.configs.iter().position(is_receiver).unwrap();
                    (self.sent_sizes).push((index, receiver, encode_message(&message).len()));
                    if !self.broken_links.contains(&(index, receiver)) {
                        let sender = self.create_sender(index, receiver);
                        inputs.push_back((receiver, RecordInput::Message(sender, message)));
                    }
                    continue;
                }
                if let Commit(ban) = &output
                    && self.syncing_indices.contains(&index)
                {
                    inputs.push_back((index, RecordInput::BansSpooled(vec![ban.key.peer_id])));
                }
                self.outputs[index].push(output);
            }
        }
    }

    /// Delivers `body` outside any snapshot.
    fn inject_body(&mut self, sender_index: usize, receiver_index: usize, body: RecordBody) {
        let sender = self.create_sender(sender_index, receiver_index);
        self.apply_input(receiver_index, create_input(sender, body));
    }

    fn create_sender(&self, index: usize, receiver_index: usize) -> Sender {
        let config = &self.configs[index];
        let entry = config.table.own_entry();
        Sender {
            node_index: self.configs[receiver_index].table.find_node(entry).unwrap(),
            key: config.certificate.subject,
            group_name: entry.group_name.clone(),
            is_core: entry.is_core,
        }
    }

    /// Proves `ban` at the process, on the report of [`REPORTER`].
    fn report_ban(&mut self, index: usize, ban: &Ban, evidence: Option<AccountEvidence>) {
        self.apply_input(index, RecordInput::Proven(ban.clone(), evidence));
        self.sets[index].add_reporter(ban.key.peer_id, REPORTER);
        self.apply_input(index, RecordInput::OtherwiseReady);
    }

    fn is_confirmed(&self, index: usize) -> bool {
        (self.outputs[index].iter()).any(|output| matches!(output, Confirm { .. }))
    }

    /// Returns the records that the process has given to its spool, without those about hosts and keys.
    fn list_spooled(&self, index: usize) -> Vec<DurableRecord> {
        Vec::from_iter(
            self.outputs[index]
                .iter()
                .filter_map(|output| match output {
                    Merge(DurableRecord::BanHolder(_) | DurableRecord::SealKey(_)) => None,
                    Merge(record) => Some(record.clone()),
                    Commit(ban) => Some(DurableRecord::Ban(ban.clone())),
                    _ => None,
                }),
        )
    }

    fn store_keys(&mut self, index: usize, keys: Vec<BanKey>) {
        let has_members = true;
        self.apply_input(index, RecordInput::BansStored { keys, has_members });
    }

    /// Returns whether each process refuses another identity of the account.
    fn list_account_bans(&self, account_name: &str) -> Vec<bool> {
        let account = AccountId::from_name(account_name);
        Vec::from_iter((self.sets.iter()).map(|set| set.bans().find_guilty_peer(account).is_some()))
    }

    fn sum_sent_sizes(&self, sender: usize, receiver: usize) -> usize {
        let messages =
            (self.sent_sizes.iter()).filter(|entry| (entry.0, entry.1) == (sender, receiver));
        messages.map(|(.., size)| size).sum()
    }

    fn count_bans(&self) -> Vec<usize> {
        Vec::from_iter(self.sets.iter().map(|set| set.bans().count_peers()))
    }
}

fn create_root_key() -> SecretKey {
    SecretKey::from_bytes(&[200; 32])
}

fn create_node_key(index: usize) -> SecretKey {
    SecretKey::from_bytes(&[201 + index as u8; 32])
}

/// A valid ticket is `ticket:ACCOUNT`, or `ticket:ACCOUNT:PEER_ID` if it is bound to an identity.
fn create_config(group_names: &[&str], own_index: usize) -> RecordConfig {
    let mut entries = Vec::from_iter(group_names.iter().enumerate().map(|(index, name)| {
        let earlier_names = group_names[..index].iter();
        NodeEntry {
            group_name: name.to_string(),
            server_index: earlier_names.filter(|other| *other == name).count(),
            name: String::new(),
            is_core: !name.starts_with("edge"),
        }
    }));
    let (own, key) = (entries[own_index].clone(), create_node_key(own_index));
    entries.sort_by_key(|entry| entry.group_name != own.group_name);
    let role = if own.is_core {
        Role::Splitter
    } else {
        Role::Edge(proofcast_proto::EdgeScope::AnyGroup)
    };
    RecordConfig {
        stream: StreamId::from_root_key(create_root_key().public_key()),
        certificate: Certificate::issue(&create_root_key(), role, key.public_key()),
        table: NodeTable::new(entries, own.server_index),
        seal_key: AccountSealKey::new(&key),
        ticket_verifier: Some(Arc::new(|ticket, ticket_use| {
            match Vec::from_iter(ticket.split(':'))[..] {
                ["ticket", name] if !ticket_use.requires_binding => Ok(AccountId::from_name(name)),
                ["ticket", name, id] if id.parse() == Ok(ticket_use.peer_id) => {
                    Ok(AccountId::from_name(name))
                }
                _ => Err(TicketError::InvalidSignature),
            }
        })),
        catch_up_timeout: Duration::from_secs(5),
    }
}

/// Returns one process of a core group of three.
fn create_set(index: usize) -> RecordSet {
    RecordSet::new(create_config(&["main"; 3], index), 1)
}

/// Returns the sender for the process at `node_index` of a core group.
fn create_core_sender(node_index: usize) -> Sender {
    Sender {
        node_index,
        key: create_node_key(node_index).public_key(),
        group_name: "main".to_owned(),
        is_core: true,
    }
}

fn create_input(sender: Sender, body: RecordBody) -> RecordInput {
    let message = RecordMessage {
        snapshot_id: None,
        sequence: 0,
        body,
    };
    RecordInput::Message(sender, message)
}

fn apply_input(set: &mut RecordSet, now: Time, input: RecordInput) -> Vec<RecordOutput> {
    set.handle_input(now, input);
    std::iter::from_fn(|| set.poll_output(now)).collect()
}

/// Returns the proof that an identity signed a forged manifest in an epoch that `config` has certified.
fn create_proof(identity_seed: u8, key: &SecretKey, config: &RecordConfig) -> Proof {
    let (stream, identity) = (config.stream, SecretKey::from_bytes(&[identity_seed; 32]));
    let issue_epoch = |certificate| {
        EpochCertificate::issue(
            stream,
            key,
            certificate,
            Epoch(1),
            Epoch(1),
            key.public_key(),
        )
    };
    let splitter = Certificate::issue(&create_root_key(), Role::Splitter, key.public_key());
    let epoch = issue_epoch(splitter).verify(stream).unwrap();
    let number = BlockId::new(Epoch(1), 0).get_chunk_number(0);
    let forgery = Bytes::from_static(&[0x47; 93]);
    let content = Content::new(stream, ContentKind::Manifest, number, forgery.clone());
    let statement = RelayStatement::new(&content);
    let accusation = Accusation {
        accused: identity.public_key(),
        statement,
        signature: statement.sign(&epoch, &identity),
    };
    Proof {
        epoch: issue_epoch(config.certificate.clone()),
        ..accusation.into_proof(&epoch, Evidence::Manifest(forgery))
    }
}

/// The proof rests on the key of process 0.
fn create_ban(identity_seed: u8, account_name: Option<&str>) -> Ban {
    let proof = create_proof(
        identity_seed,
        &create_node_key(0),
        &create_config(&["main"], 0),
    );
    Ban {
        key: BanKey {
            peer_id: proof.accused,
            account: account_name.map(AccountId::from_name),
            is_pardon: false,
        },
        proof: proof.to_bytes().into(),
        banned_at_unix_ms: None,
    }
}

fn create_keys(count: u32) -> Vec<BanKey> {
    Vec::from_iter((0..count).map(|number| BanKey {
        peer_id: PublicKey(number.to_le_bytes().repeat(8).try_into().unwrap()),
        account: None,
        is_pardon: false,
    }))
}

fn create_account_ban() -> Ban {
    create_ban(1, Some(ACCOUNT_NAME))
}

fn create_ticket(text: &str) -> Option<AccountEvidence> {
    Some(AccountEvidence::Ticket(format!("ticket:{text}").into()))
}

/// Returns the pass that process 0 has issued to the forger of [`create_account_ban`].
fn create_pass(account_name: &str) -> Option<AccountEvidence> {
    issue_pass(
        &create_config(&["main"], 0),
        0,
        create_ban(1, None).key.peer_id,
        account_name,
    )
}

/// `config` is that of the process at `index`.
fn issue_pass(
    config: &RecordConfig,
    index: usize,
    peer_id: PeerId,
    account_name: &str,
) -> Option<AccountEvidence> {
    let (issuer, account) = (
        (&create_node_key(index), &config.certificate),
        AccountId::from_name(account_name),
    );
    let pass = AccountPass::issue(config.stream, issuer, peer_id, account, 0);
    Some(AccountEvidence::Pass(pass.into()))
}

fn create_revocation(node_index: usize) -> DurableRecord {
    let key = create_node_key(node_index).public_key();
    DurableRecord::Revocation(Revocation::issue(&create_root_key(), key))
}

/// Returns one record of each kind that core nodes exchange. The revocation is first.
fn list_records() -> [DurableRecord; 6] {
    let pardon = BanKey {
        peer_id: PublicKey([3; 32]),
        account: Some(AccountId([3; 32])),
        is_pardon: true,
    };
    let state = MatchState {
        number: MatchNumber(2),
        has_ended: true,
    };
    [
        create_revocation(9),
        DurableRecord::Ban(create_account_ban()),
        pardon.into(),
        DurableRecord::Match(state),
        DurableRecord::Epoch(Epoch(700)),
        DurableRecord::Command(DatedCommand {
            unix_ms: 1,
            effect: CommandEffect::Match(state),
        }),
    ]
}
