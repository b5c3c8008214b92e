use std::ops::Range;
use std::time::Duration;

use proofcast_proto::MatchNumber;
use proofcast_splitter::{AudienceFigures, Breakdown, SplitterRole, SplitterStatus};
use proofcast_store::{Fault, MemoryStore, Store, StoreConfig, Table, open_store};

use super::edge_figures::{FigureReceiver, FigureSender};
use super::record::Record;
use super::recorder::Recorder;
use super::spool::ReportSpool;
use super::writer::{RecordUpdate, RecordWriter};
use super::{Figures, MatchReport, has_final_figures};

struct Process {
    recorder: Recorder,
    spool: ReportSpool,
    writer: RecordWriter,
    status: SplitterStatus,
}

impl Process {
    fn new(group_name: &str, viewer_count: usize) -> Self {
        let mut status = SplitterStatus {
            role: SplitterRole::Active,
            viewer_count,
            ..SplitterStatus::default()
        };
        status.group.name = group_name.to_owned();
        status.group.stream_idle_ms = Some(0);
        let recorder = Recorder::new(rand::random());
        let writer = RecordWriter::new(ReportSpool::default());
        Self {
            recorder,
            spool: ReportSpool::default(),
            writer,
            status,
        }
    }

    fn with_spool(self, directory: &std::path::Path) -> Self {
        let spool = ReportSpool::new(vec![directory.to_owned()]);
        let writer = RecordWriter::new(spool.clone());
        Self {
            spool,
            writer,
            ..self
        }
    }

    fn record_sample(&mut self, store: &mut MemoryStore, unix_s: u64, elapsed_s: u64) {
        let update = (self.recorder).record_status(
            unix_s,
            Duration::from_secs(elapsed_s),
            self.status.clone(),
        );
        for (key, bytes) in &update.records {
            self.spool.write_record(key, bytes).unwrap();
        }
        self.writer.queue_update(update);
        let _ = self.writer.write_records(store);
    }

    fn run_seconds(&mut self, store: &mut MemoryStore, unix_seconds: Range<u64>) {
        for unix_s in unix_seconds {
            let counters = &mut self.status.group.counters;
            counters.viewer_millisecond_count += 1_000 * self.status.viewer_count as u64;
            counters.due_media_byte_count += 4 * self.status.viewer_count as u64;
            counters.sent_datagram_byte_count += self.status.viewer_count as u64;
            self.record_sample(store, unix_s, 1);
        }
    }
}

fn read_report(store: &mut MemoryStore, number: u32) -> Option<MatchReport> {
    MatchReport::read(store, "", MatchNumber(number)).unwrap()
}

#[test]
fn report_is_complete_across_a_failover_a_move_and_a_store_outage() {
    let store = &mut MemoryStore::new();
    Process::new("east", 40).run_seconds(store, 0..105);
    Process::new("main", 60).run_seconds(store, 0..52);
    let mut successor = Process::new("main", 60);
    successor.status.group.counters.takeover_count = 1;
    successor.run_seconds(store, 52..105);
    successor.status.viewer_count = 100;
    store.set_fault(Some(Fault::Down));
    successor.status.group.counters.expulsion_count = 2;
    successor.run_seconds(store, 105..900);
    store.set_fault(None);
    successor.run_seconds(store, 900..1_000);

    let report = read_report(store, 1).unwrap();
    let expected = Figures {
        peak_viewer_count: Some(100),
        viewer_second_count: 100_000,
        errored_second_count: 0,
        error_free_second_ratio: Some(1.0),
        sent_byte_count: 100_000,
        sources: Default::default(),
        offload_ratio: Some(0.75),
        failover_count: 1,
        expulsion_count: 2,
        store_outage_s: 0,
    };
    assert_eq!(report.totals, expected);
    assert_eq!(report.groups["east"].viewer_second_count, 4_200);
    assert_eq!(report.timeline[5].figures.failover_count, 1);
    let audiences = report
        .timeline
        .iter()
        .map(|entry| entry.figures.peak_viewer_count);
    assert_eq!(Vec::from_iter(audiences), [Some(100); 100]);
}

#[test]
fn cache_bytes_are_not_offload() {
    let (store, mut process) = (&mut MemoryStore::new(), Process::new("main", 10));
    let counters = &mut process.status.group.counters;
    (counters.peer_byte_count, counters.cache_byte_count) = (200, 400);
    counters.viewer_seconds_by_path = [("cache".into(), 100), ("mesh".into(), 0)].into();
    process.run_seconds(store, 0..20);
    let Figures {
        offload_ratio,
        sources,
        ..
    } = read_report(store, 1).unwrap().totals;
    assert_eq!(offload_ratio, Some(0.25));
    assert_eq!(
        (sources.peer_byte_count, sources.cache_byte_count),
        (200, 400)
    );
    assert_eq!(
        sources.viewer_seconds_by_path,
        [("cache".into(), 100)].into()
    );
}

#[test]
fn time_between_matches_is_not_recorded() {
    let (store, mut process) = (&mut MemoryStore::new(), Process::new("main", 0));
    process.run_seconds(store, 0..20);
    process.status.group.match_state.has_ended = true;
    process.run_seconds(store, 20..500);
    process.status.group.match_state.has_ended = false;
    process.status.group.match_state.number = MatchNumber(2);
    process.status.group.stream_idle_ms = Some(60_000);
    process.run_seconds(store, 500..700);
    assert!(read_report(store, 2).is_none());
    process.status.group.stream_idle_ms = Some(0);
    process.run_seconds(store, 700..710);
    let reports = [1, 2].map(|number| read_report(store, number).unwrap());
    assert_eq!(
        reports.map(|report| report.start_unix_s..report.end_unix_s),
        [0..20, 700..710]
    );
}

#[test]
fn clock_steps_lose_no_counts_and_keep_the_timeline_bounded() {
    let (store, mut process) = (&mut MemoryStore::new(), Process::new("main", 1));
    for unix_seconds in [0..400, 100..200, 1_800_000_000..1_800_000_010] {
        process.run_seconds(store, unix_seconds);
    }
    let report = read_report(store, 1).unwrap();
    assert_eq!(report.totals.viewer_second_count, 510);
    assert!(report.timeline.len() <= 2_000);
}

#[test]
fn version_1_records_are_read_across_pages() {
    const RECORD: &[u8] = b"\x01\x04main\x01\x0a\x64\x64\x04\x01\x08\x02\x01\x03";
    let store = &mut MemoryStore::new();
    for process_id in 0..1_000 {
        let key = format!("0000000001/000000000000/{process_id:016x}");
        store.put_record(Table::Reports, &key, RECORD).unwrap();
    }
    let expected = Figures {
        peak_viewer_count: Some(1),
        viewer_second_count: 4_000,
        errored_second_count: 1_000,
        error_free_second_ratio: Some(0.75),
        sent_byte_count: 2_000,
        sources: Default::default(),
        offload_ratio: Some(0.75),
        failover_count: 1_000,
        expulsion_count: 3_000,
        store_outage_s: 0,
    };
    assert_eq!(read_report(store, 1).unwrap().totals, expected);
}

#[test]
fn version_2_record_is_read() {
    const RECORD: &[u8] =
        b"\x02\x04main\x01\x0a\x64\x64\x04\x01\x08\x02\x01\x03\x01\x05\x02\x01\x04mesh\x04";
    let store = &mut MemoryStore::new();
    let key = "0000000001/000000000000/0000000000000000";
    store.put_record(Table::Reports, key, RECORD).unwrap();
    let totals = read_report(store, 1).unwrap().totals;
    assert_eq!(
        (totals.sources.peer_byte_count, totals.offload_ratio),
        (5, Some(0.5))
    );
    assert_eq!(totals.sources.viewer_seconds_by_path["mesh"], 4);
}

#[test]
fn report_divides_the_audience_and_charges_seconds_to_the_group_that_served_them() {
    let store = &mut MemoryStore::new();
    Process::new("east", 10).run_seconds(store, 0..10);
    let mut host = Process::new("main", 40);
    host.status.renditions = vec![Default::default(); 2];
    (host.status.is_core, host.status.store_idle_ms) = (true, Some(9_000));
    host.status.group.counters.errored_viewer_second_count = 9;
    let create_part = |name: &str, viewer_count, errored_second_count| {
        let figures = AudienceFigures {
            viewer_count,
            viewer_second_count: 20,
            errored_second_count,
            cache_byte_count: 10,
            sent_byte_count: viewer_count,
            due_byte_count: 80,
            ..AudienceFigures::default()
        };
        (name.to_owned(), figures)
    };
    host.status.group.breakdown = Some(Breakdown {
        renditions: [create_part("low", 10, 5), create_part("high", 30, 4)].into(),
        regions: [create_part("europe", 40, 9)].into(),
        former_groups: [create_part("east", 0, 7), create_part("unknown", 0, 1)].into(),
    });
    host.run_seconds(store, 0..10);

    let report = read_report(store, 1).unwrap();
    let get_seconds =
        |figures: &Figures| (figures.viewer_second_count, figures.errored_second_count);
    assert_eq!(get_seconds(&report.totals), (500, 9));
    assert_eq!(
        Vec::from_iter(report.groups.values().map(get_seconds)),
        [(120, 7), (380, 2)]
    );
    let low = &report.renditions["low"];
    assert_eq!(
        (
            low.peak_viewer_count,
            low.error_free_second_ratio,
            low.offload_ratio
        ),
        (Some(10), Some(0.75), Some(0.75))
    );
    assert_eq!(report.regions["europe"].peak_viewer_count, Some(40));
    assert_eq!(report.timeline[0].viewers_by_rendition["high"], 30);
    assert_eq!(report.totals.store_outage_s, 10);
}

#[test]
fn seconds_that_are_reported_after_the_end_are_recorded() {
    let (store, mut process) = (&mut MemoryStore::new(), Process::new("main", 0));
    let group = &mut process.status.group;
    group.match_state.has_ended = true;
    group.counters.viewer_millisecond_count = 30_000;
    group.counters.errored_viewer_second_count = 30;
    process.run_seconds(store, 0..5);
    assert_eq!(
        read_report(store, 1).unwrap().totals.errored_second_count,
        30
    );
}

#[test]
fn viewers_that_move_during_a_pause_count_once() {
    for (paused_at, pause_s) in
        (20..30).flat_map(|time| (4..30).map(move |pause_s| (time, pause_s)))
    {
        let (store, resumed_at) = (&mut MemoryStore::new(), paused_at + pause_s);
        let (mut main, mut east) = (Process::new("main", 600), Process::new("east", 0));
        main.run_seconds(store, 0..paused_at);
        east.run_seconds(store, 0..paused_at + 3);
        east.status.viewer_count = 600;
        east.run_seconds(store, paused_at + 3..80);
        main.record_sample(store, resumed_at, pause_s + 1);
        // The queued pings count for 3 s, and the members time out later.
        main.run_seconds(store, resumed_at + 1..resumed_at + 4);
        main.status.silent_viewer_count = 600;
        main.run_seconds(store, resumed_at + 4..80);
        let peak = read_report(store, 1).unwrap().totals.peak_viewer_count;
        assert_eq!(peak, Some(600), "{pause_s} s from {paused_at}");
    }
}

#[test]
fn members_that_outlast_the_next_start_count_in_their_own_match() {
    let (store, mut process) = (&mut MemoryStore::new(), Process::new("main", 30));
    process.run_seconds(store, 0..20);
    process.status.group.match_state.number = MatchNumber(2);
    process.status.previous_match_viewer_count = 30;
    process.run_seconds(store, 20..25);
    (
        process.status.viewer_count,
        process.status.previous_match_viewer_count,
    ) = (0, 0);
    process.status.group.counters.viewer_millisecond_count += 7_000;
    process.run_seconds(store, 25..40);
    let figures = [1, 2].map(|number| {
        let totals = read_report(store, number).unwrap().totals;
        (totals.peak_viewer_count, totals.viewer_second_count)
    });
    assert_eq!(figures, [(Some(30), 757), (Some(0), 0)]);
}

#[test]
fn figures_are_final_only_once_the_last_sample_is_stored() {
    let (store, mut process) = (&mut MemoryStore::new(), Process::new("main", 3));
    process.run_seconds(store, 0..5);
    process.status.group.match_state.has_ended = true;
    for (unix_s, viewer_count) in [(5, 3), (6, 0)] {
        process.status.viewer_count = viewer_count;
        process.status.group.counters.sent_datagram_byte_count += 100;
        process.record_sample(store, unix_s, 1);
        let results =
            ["main", "east"].map(|name| has_final_figures(store, MatchNumber(1), name).unwrap());
        assert_eq!(results, [viewer_count == 0, false]);
    }
    assert_eq!(read_report(store, 1).unwrap().totals.sent_byte_count, 215);
}

#[test]
fn figures_outlast_a_stop_in_a_store_outage_and_a_restore() {
    let (store, directory) = (&mut MemoryStore::new(), tempfile::tempdir().unwrap());
    let create_process = || Process::new("main", 1).with_spool(directory.path());
    let mut process = create_process();
    process.run_seconds(store, 280..290);
    store.set_fault(Some(Fault::Down));
    for start_s in (300..3_000).step_by(300) {
        process.run_seconds(store, start_s - 10..start_s);
    }
    store.set_fault(None);
    let mut process = create_process();
    process.run_seconds(store, 3_000..3_010);
    assert_eq!(
        read_report(store, 1).unwrap().totals.viewer_second_count,
        110
    );
    store.restore_backup(&Default::default());
    process.run_seconds(store, 3_010..3_020);
    assert_eq!(
        read_report(store, 1).unwrap().totals.viewer_second_count,
        120
    );
}

/// See journal/bugs/report-figures.md.
#[test]
#[should_panic(expected = "LOSS-10")]
fn figures_since_the_last_sample_outlast_a_crash() {
    let store = &mut MemoryStore::new();
    let mut process = Process::new("main", 60);
    process.run_seconds(store, 0..20);
    let counters = &mut process.status.group.counters;
    counters.viewer_millisecond_count += 30_000;
    let expected = counters.viewer_millisecond_count / 1_000;
    drop(process);
    assert_eq!(
        read_report(store, 1).unwrap().totals.viewer_second_count,
        expected,
        "LOSS-10: acknowledged seconds were lost"
    );
}

#[test]
fn main_sqlite_file_regains_the_records_of_every_stream_after_a_restore() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store.sqlite");
    let config = StoreConfig::new(format!("sqlite://{}", path.display()));
    let mut stores = [[1; 32], [2; 32]].map(|id| open_store(&config, id).unwrap());
    let run_idle_sample = |writer: &mut RecordWriter, store: &mut dyn Store| {
        writer.queue_update(RecordUpdate {
            records: Default::default(),
            elapsed: Duration::from_secs(5),
            is_continuing: false,
        });
        writer.write_records(store).unwrap();
    };
    let mut writer = RecordWriter::new(ReportSpool::default());
    let mut backups = Vec::new();
    for key in ["1", "2"] {
        for store in &mut stores {
            backups.push(std::fs::read(&path).unwrap());
            store.put_record(Table::Reports, key, b"figures").unwrap();
            store.checkpoint_reports().unwrap();
        }
    }
    run_idle_sample(&mut writer, stores[0].as_mut());

    let copy_path = directory.path().join("copy.sqlite");
    let copy_config = StoreConfig::new(format!("sqlite://{}", copy_path.display()));
    for (index, backup) in backups.iter().enumerate() {
        std::fs::write(&path, backup).unwrap();
        run_idle_sample(&mut writer, stores[0].as_mut());
        std::fs::copy(&path, &copy_path).unwrap();
        for id in [[1; 32], [2; 32]] {
            let mut copy = open_store(&copy_config, id).unwrap();
            let record_count = copy.list_records(Table::Reports, "", 9).unwrap().len();
            assert_eq!(record_count, 2, "backup {index}");
        }
    }
}

#[test]
fn core_stores_the_figures_of_an_edge_group_although_messages_are_lost() {
    let (store, edge_store) = (&mut MemoryStore::new(), &mut MemoryStore::new());
    let (mut sender, mut receiver) = (FigureSender::default(), FigureReceiver::default());
    let mut edge = Process::new("east", 40);
    for unix_s in 0..400 {
        edge.status.group.match_state.has_ended = unix_s >= 395;
        edge.status.viewer_count = if unix_s >= 398 { 0 } else { 40 };
        edge.run_seconds(edge_store, unix_s..unix_s + 1);
        let rows = edge_store.list_records(Table::Reports, "", 10).unwrap();
        let message = sender.add_records(rows.into_iter().collect()).unwrap();
        if !(290..310).contains(&unix_s) {
            let records = receiver.accept_message("east", &message);
            assert!(records.len() <= 2);
            (store.put_records(Table::Reports, &records.into_iter().collect())).unwrap();
        }
        assert_eq!(receiver.accept_message("main", &message), []);
    }
    let [report, expected] = [&mut *store, edge_store].map(|store| read_report(store, 1).unwrap());
    assert_eq!(report.groups, expected.groups);
    assert_eq!(report.totals.viewer_second_count, 398 * 40);
    assert!(has_final_figures(store, MatchNumber(1), "east").unwrap());
}

#[test]
fn edge_can_neither_replace_a_record_of_another_group_nor_store_an_unreadable_one() {
    let store = &mut MemoryStore::new();
    Process::new("main", 60).run_seconds(store, 0..5);
    let (key, _) = store.list_records(Table::Reports, "", 1).unwrap().remove(0);
    let own_record = Record {
        group_name: "east".to_owned(),
        samples: Vec::new(),
    };
    for (key, bytes, expected_count) in [
        (key.clone(), own_record.encode(), 1),
        (key.clone(), vec![9], 0),
        (
            Record::format_final_key(MatchNumber(1), "main"),
            Record::default().encode(),
            0,
        ),
        ("../1/2".to_owned(), own_record.encode(), 0),
    ] {
        let message = FigureSender::default().add_records([(key.clone(), bytes)].into());
        let records = FigureReceiver::default().accept_message("east", &message.unwrap());
        assert_eq!(records.len(), expected_count);
        assert!(records.iter().all(|(stored_key, _)| *stored_key != key));
    }
}
