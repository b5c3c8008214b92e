//! A start waits without a timeout for every host that may hold a ban, and for no other.

use rand::prelude::*;

use super::*;

const DAY: Duration = Duration::from_secs(86_400);

/// The greatest record of each host.
type Records = BTreeMap<u64, BanHolder>;

/// A group whose hosts are named by letters.
#[derive(Default)]
struct Site {
    /// The hosts in the config.
    names: String,
    group_name: String,
    store: Records,
    is_store_down: bool,
    spools: BTreeMap<char, Records>,
    has_shared_spool: bool,
    tick_count: u64,
    /// Each with the `names` at its start.
    processes: BTreeMap<char, (RecordSet, String)>,
}

impl Site {
    /// Returns a site on which the hosts `running_names` have caught up.
    fn new(names: &str, running_names: &str) -> Self {
        let mut site = Self {
            names: names.to_owned(),
            ..Self::default()
        };
        site.run_hosts(running_names);
        site
    }

    /// Returns the hosts that the new process waits for without a timeout.
    fn start_host(&mut self, name: char) -> String {
        let entries = self
            .names
            .chars()
            .enumerate()
            .map(|(server_index, name)| NodeEntry {
                group_name: self.group_name.clone(),
                server_index,
                name: name.into(),
                is_core: true,
            });
        let config = RecordConfig {
            table: NodeTable::new(entries.collect(), self.names.find(name).unwrap()),
            ticket_verifier: None,
            ..create_config(&["main"], 0)
        };
        let mut set = RecordSet::new(config, 1);
        for record in self.get_spool(name).values() {
            set.handle_input(
                Time::ZERO,
                RecordInput::Recovered(DurableRecord::BanHolder(*record)),
            );
        }
        read_store(&mut set, &self.store);
        set.handle_input(
            Time::ZERO,
            RecordInput::Loaded {
                read_at: Time::ZERO,
            },
        );
        let awaited_names = String::from_iter(set.list_awaited_nodes().map(|(_, name)| name));
        assert_eq!(set.is_stale(Time::ZERO + DAY), !awaited_names.is_empty());
        self.processes.insert(name, (set, self.names.clone()));
        self.run_tick(name, "", false);
        awaited_names
    }

    /// Starts the hosts `names`, and sends each the records of every other one.
    fn run_hosts(&mut self, names: &str) {
        for name in names.chars() {
            self.start_host(name);
            self.complete_catch_up(name);
        }
    }

    fn complete_catch_up(&mut self, name: char) {
        let (set, _) = self.processes.get_mut(&name).unwrap();
        for (index, _) in Vec::from_iter(set.list_awaited_nodes()) {
            assert!(set.is_stale(Time::ZERO + DAY));
            complete_snapshot(set, index, false);
        }
        assert!(!set.is_stale(Time::ZERO + DAY));
        self.converge_records();
    }

    /// All processes hear each other, and the first is active.
    fn converge_records(&mut self) {
        let names = String::from_iter(self.processes.keys());
        for round in 0..4 {
            for name in names.chars() {
                let record_count = self.run_tick(name, &names, names.starts_with(name));
                assert!(round < 3 || record_count == 0, "the records keep changing");
            }
        }
    }

    /// Returns the count of records that the process has written.
    fn run_tick(&mut self, name: char, heard_names: &str, is_active: bool) -> usize {
        let (set, names) = self.processes.get_mut(&name).unwrap();
        if !self.is_store_down {
            read_store(set, &self.store);
        }
        let heard_names = heard_names.chars().filter(|other| *other != name);
        self.tick_count += 1;
        let now = Time::ZERO + DAY + Duration::from_secs(self.tick_count);
        for index in heard_names.filter_map(|other| names.find(other)) {
            let body = RecordBody::Spooled(Vec::new());
            set.handle_input(now, create_input(create_core_sender(index), body));
        }
        let mut record_count = 0;
        for output in apply_input(set, now, RecordInput::Tick { is_active }) {
            if let RecordOutput::Merge(DurableRecord::BanHolder(record)) = output {
                record_count += 1;
                insert_record(self.get_spool(name), record);
                self.write_store(record);
            }
        }
        record_count
    }

    fn stop_host(&mut self, name: char) {
        let (set, _) = self.processes.remove(&name).unwrap();
        if let Some(DurableRecord::BanHolder(record)) = set.create_exit_record(Time::ZERO + DAY) {
            self.write_store(record);
        }
    }

    fn kill_hosts(&mut self, names: &str) {
        self.processes.retain(|name, _| !names.contains(*name));
        self.converge_records();
    }

    fn write_store(&mut self, record: BanHolder) {
        if !self.is_store_down {
            insert_record(&mut self.store, record);
        }
    }

    fn get_spool(&mut self, name: char) -> &mut Records {
        let name = if self.has_shared_spool { '*' } else { name };
        self.spools.entry(name).or_default()
    }
}

/// Delivers the heartbeat that ends the first snapshot of the core node `node_index`.
fn complete_snapshot(set: &mut RecordSet, node_index: usize, is_current: bool) {
    let message = RecordMessage {
        snapshot_id: Some(set.process_id),
        sequence: 0,
        body: RecordBody::Heartbeat(Heartbeat {
            request_id: 0,
            log_position: LogPosition::default(),
            is_current,
            store_idle_time: None,
        }),
    };
    set.handle_input(
        Time::ZERO,
        RecordInput::Message(create_core_sender(node_index), message),
    );
}

fn insert_record(records: &mut Records, record: BanHolder) {
    let known = records.entry(record.host_hash).or_insert(record);
    *known = record.max(*known);
}

fn read_store(set: &mut RecordSet, store: &Records) {
    for record in store.values() {
        set.handle_input(
            Time::ZERO,
            RecordInput::Record(DurableRecord::BanHolder(*record)),
        );
    }
}

#[test]
fn start_waits_without_a_timeout_for_exactly_the_hosts_that_may_hold_a_ban() {
    let mut site = Site::new("abc", "ab");
    let copy_records = |site: &Site, name| (site.spools[&name].clone(), site.store.clone());
    let (none, pair) = (&Default::default(), &copy_records(&site, 'a'));
    site.kill_hosts("b");
    let alone = &copy_records(&site, 'a');
    site.run_hosts("b");
    site.kill_hosts("a");
    let other_alone = &copy_records(&site, 'b');
    for ((spool, _), (_, store), expected) in [
        (alone, alone, ""),
        (none, none, ""),
        (pair, pair, "b"),
        (alone, pair, "b"),
        (pair, alone, "b"),
        (alone, other_alone, "b"),
        (other_alone, other_alone, ""),
        (none, alone, "bc"),
        (alone, none, "bc"),
    ] {
        let mut site = Site::new("abc", "");
        (*site.get_spool('a'), site.store) = (spool.clone(), store.clone());
        assert_eq!(site.start_host('a'), expected);
        site.kill_hosts("");
        assert_eq!(site.start_host('a'), expected, "after a crash");
        site.stop_host('a');
        assert_eq!(site.start_host('a'), expected, "after a clean stop");
        site.complete_catch_up('a');
    }
}

#[test]
fn clean_stops_new_disks_and_config_changes_leave_no_absent_host_to_wait_for() {
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut site = Site::new("a", "");
        site.has_shared_spool = random.random_bool(0.3);
        for _ in 0..40 {
            let name = "abcd".chars().choose(random).unwrap();
            let running_names = String::from_iter(site.processes.keys());
            if !site.names.contains(name) {
                site.names
                    .insert(random.random_range(0..=site.names.len()), name);
            } else if running_names.contains(name) && random.random_bool(0.3) {
                running_names.chars().for_each(|name| site.stop_host(name));
            } else if running_names.contains(name) {
                site.stop_host(name);
            } else if random.random_bool(0.2) {
                site.names.retain(|other| other != name);
            } else if !running_names.is_empty() && random.random_bool(0.3) {
                site.spools.remove(&name);
                site.run_hosts(&name.to_string());
            } else {
                let awaited_names = site.start_host(name);
                let is_running = |name| running_names.contains(name);
                assert!(awaited_names.chars().all(is_running), "seed {seed}");
                site.complete_catch_up(name);
            }
            site.converge_records();
        }
    }
}

#[test]
fn host_that_ran_last_in_a_store_outage_is_awaited_after_any_history() {
    for seed in 0..200 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut site = Site::new("abc", "");
        for _ in 0..random.random_range(0..15) {
            let name = "abc".chars().choose(random).unwrap();
            match (site.processes.contains_key(&name), random.random_bool(0.3)) {
                (true, true) => site.kill_hosts(&name.to_string()),
                (true, false) => site.stop_host(name),
                (false, true) => drop(site.spools.remove(&name)),
                (false, false) => site.run_hosts(&name.to_string()),
            }
        }
        let mut names = ['a', 'b', 'c'];
        names.shuffle(random);
        let [holder, starter, _] = names;
        site.run_hosts(&holder.to_string());
        site.is_store_down = true;
        site.kill_hosts(&String::from_iter(&names[1..]));
        site.stop_host(holder);
        site.is_store_down = false;
        match random.random_range(0..4) {
            0 => site.get_spool(starter).clear(),
            1 if !site.get_spool(starter).is_empty() => site.store.clear(),
            _ => {}
        }
        names.shuffle(random);
        site.names = String::from_iter(names);
        assert!(site.start_host(starter).contains(holder), "seed {seed}");
    }
}

/// See journal/bugs/ban-lapses-after-reboot.md.
#[test]
#[should_panic(expected = "known issue: a backup hides that a host has run since")]
fn host_that_ran_after_a_restored_backup_is_awaited() {
    let mut site = Site::new("ab", "ab");
    "ab".chars().for_each(|name| site.stop_host(name));
    let backup = site.store.clone();
    site.run_hosts("b");
    site.kill_hosts("b");
    site.store = backup;
    assert_eq!(
        site.start_host('a'),
        "b",
        "known issue: a backup hides that a host has run since"
    );
}

#[test]
fn new_disk_of_one_host_makes_no_other_host_wait_for_one_that_never_ran() {
    let mut site = Site::new("abc", "ab");
    site.kill_hosts("ab");
    site.spools.remove(&'b');
    assert_eq!(site.start_host('b'), "ac");
    assert_eq!(site.start_host('a'), "b");
}

#[test]
fn wiped_store_makes_every_host_wait_until_one_has_caught_up() {
    let mut site = Site::new("abc", "ab");
    site.kill_hosts("ab");
    site.store.clear();
    assert_eq!(site.start_host('b'), "ac");
    assert_eq!(site.start_host('a'), "bc");
}

#[test]
fn crashed_host_is_awaited_with_a_copy_of_its_spool_but_not_with_the_same_one() {
    for (has_shared_spool, expected) in [(false, "a"), (true, "")] {
        let mut site = Site {
            has_shared_spool,
            ..Site::new("ab", "")
        };
        site.run_hosts("a");
        *site.get_spool('b') = site.get_spool('a').clone();
        site.run_hosts("b");
        site.kill_hosts("ab");
        assert_eq!(site.start_host('b'), expected);
    }
}

#[test]
fn crashed_host_with_the_same_spool_is_not_awaited_after_another_has_listed_it() {
    let mut site = Site {
        has_shared_spool: true,
        ..Site::new("ab", "")
    };
    site.run_hosts("ab");
    for heard_names in ["", "b"] {
        site.run_tick('a', heard_names, true);
    }
    site.converge_records();
    site.kill_hosts("ab");
    assert_eq!(site.start_host('a'), "");
}

#[test]
fn host_that_stops_during_the_wait_of_a_new_disk_is_not_awaited() {
    let mut site = Site::new("ab", "ab");
    "ba".chars().for_each(|name| site.stop_host(name));
    site.spools.remove(&'b');
    assert_eq!(site.start_host('b'), "a");
    site.stop_host('b');
    assert_eq!(site.start_host('a'), "");
}

#[test]
fn host_that_serves_under_another_name_is_awaited_until_the_store_has_its_bans() {
    assert_wait_ends_with_the_commit("other");
}

#[test]
fn host_of_the_group_without_a_link_is_awaited_until_the_store_has_its_bans() {
    assert_wait_ends_with_the_commit("");
}

fn assert_wait_ends_with_the_commit(group_name: &str) {
    let (mut site, ban) = (Site::new("abc", "ab"), create_account_ban());
    site.stop_host('b');
    site.group_name = group_name.to_owned();
    assert_eq!(site.start_host('b'), "a");
    let commit = RecordInput::BansStored {
        keys: vec![ban.key],
        has_members: true,
    };
    for (input, expected_stale) in [(RecordInput::Proven(ban, None), true), (commit, false)] {
        apply_input(
            &mut site.processes.get_mut(&'a').unwrap().0,
            Time::ZERO,
            input,
        );
        site.run_tick('a', "", true);
        site.run_tick('b', "", true);
        let (set, _) = site.processes.get_mut(&'b').unwrap();
        set.handle_input(
            Time::ZERO,
            RecordInput::Loaded {
                read_at: Time::ZERO,
            },
        );
        assert_eq!(set.is_stale(Time::ZERO + DAY), expected_stale);
    }
    if !group_name.is_empty() {
        // Its silence on the links of another group says nothing about its bans.
        site.run_tick('b', "", true);
        assert_eq!(site.start_host('b'), "a");
    }
}

#[test]
fn process_with_an_uncommitted_ban_has_no_exit_record() {
    let (mut set, _) = Site::new("ab", "a").processes.remove(&'a').unwrap();
    let Some(DurableRecord::BanHolder(record)) = set.create_exit_record(Time::ZERO) else {
        panic!("a process without a ban has no exit record")
    };
    assert_eq!(record.state, HolderState::Stopped);
    set.handle_input(Time::ZERO, RecordInput::Proven(create_account_ban(), None));
    assert_eq!(set.create_exit_record(Time::ZERO), None);
}

#[test]
fn removal_of_a_host_from_the_config_ends_the_wait() {
    // Host `d` may be host `b` under a new name.
    for (names, expected) in [("a", ""), ("ac", ""), ("adc", "d"), ("dcba", "b")] {
        let mut site = Site::new("abc", "ab");
        site.kill_hosts("ab");
        assert_eq!(site.start_host('a'), "b");
        site.names = names.to_owned();
        assert_eq!(site.start_host('a'), expected);
        assert_eq!(site.processes[&'a'].0.is_stale(Time::ZERO), names != "a");
    }
}

#[test]
fn standby_that_reaches_only_the_store_adds_itself_again_once() {
    let mut site = Site::new("abc", "ab");
    let record_counts = [('a', true), ('b', false)].repeat(3).into_iter();
    let record_counts = record_counts.map(|(name, is_active)| site.run_tick(name, "", is_active));
    assert_eq!(Vec::from_iter(record_counts), [1, 1, 1, 0, 0, 0]);
    assert_eq!(site.start_host('a'), "b");
}

#[test]
fn wait_is_overdue_5_s_after_the_process_is_otherwise_ready() {
    let mut site = Site::new("ab", "ab");
    site.start_host('a');
    let (set, _) = site.processes.get_mut(&'a').unwrap();
    let get_time = |time_ms| Time::ZERO + millis(time_ms);
    for time_ms in [60_000, 64_999, 65_000] {
        set.handle_input(get_time(time_ms), RecordInput::OtherwiseReady);
        assert_eq!(
            set.is_catch_up_overdue(get_time(time_ms)),
            time_ms == 65_000
        );
    }
    site.complete_catch_up('a');
    assert!(!site.processes[&'a'].0.is_catch_up_overdue(get_time(65_000)));
}

/// See journal/bugs/ban-lapses-after-reboot.md: these inputs are those of a new site's first start.
#[test]
#[should_panic(expected = "known issue: an empty disk and an empty store hide a silent host's ban")]
fn replaced_host_with_a_wiped_store_waits_for_the_host_that_holds_a_ban() {
    assert_eq!(
        Site::new("ab", "").start_host('a'),
        "b",
        "known issue: an empty disk and an empty store hide a silent host's ban"
    );
}

#[test]
fn clean_stop_outranks_a_concurrent_query_and_the_row_of_an_earlier_stream() {
    let mut site = Site::new("ab", "ab");
    let earlier_row = site.store[&hash_name("a")];
    site.stop_host('b');
    site.group_name = "other".to_owned();
    assert_eq!(site.start_host('b'), "a");
    site.stop_host('a');
    site.store.insert(0, earlier_row);
    assert_eq!(site.start_host('b'), "");
}

#[test]
fn clean_stop_after_the_first_read_ends_the_wait() {
    let mut site = Site::new("ab", "ab");
    site.stop_host('b');
    assert_eq!(site.start_host('b'), "a");
    site.stop_host('a');
    let (set, _) = site.processes.get_mut(&'b').unwrap();
    read_store(set, &site.store);
    let read_at = Time::ZERO;
    set.handle_input(Time::ZERO, RecordInput::Loaded { read_at });
    assert!(!set.is_stale(Time::ZERO + DAY));
}
