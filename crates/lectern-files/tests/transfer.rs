//! A spool's packets, through loss and faults, into a store on a real disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lectern_files::{
    FileStore, IncomingState, Spool, SpoolWriter, StoreView, copy_transfer_records,
    was_removed_from,
};
use lectern_types::LocalTime;
use lectern_wire::file::FileBody;
use lectern_wire::media::{SMALL_SYMBOL_BYTES, SYMBOL_BYTES};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const QUOTA_BYTES: u64 = 30 << 20;
const SYMBOL_COUNT: usize = 200;
const SIZE_BYTES: usize = SYMBOL_COUNT * SYMBOL_BYTES;

fn generate_content(size_bytes: usize, seed: u64) -> Vec<u8> {
    let mut content = vec![0; size_bytes];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

fn create_spool(name: &str, content: &[u8], nonce: u32) -> Spool {
    let mut writer = SpoolWriter::create(&std::env::temp_dir(), name).unwrap();
    writer.write_data(content).unwrap();
    writer.finish(SYMBOL_BYTES, nonce).unwrap()
}

struct Receiver {
    store: FileStore,
    directory: TempDir,
    now: LocalTime,
}

impl Receiver {
    fn new(quota_bytes: u64) -> Self {
        Self::open(TempDir::new().unwrap(), quota_bytes)
    }

    fn open(directory: TempDir, quota_bytes: u64) -> Self {
        let store = FileStore::open(directory.path(), quota_bytes).unwrap();
        let now = LocalTime::default();
        Self {
            store,
            directory,
            now,
        }
    }

    fn restart(self) -> Self {
        drop(self.store);
        Self::open(self.directory, QUOTA_BYTES)
    }

    fn deliver_packets(&mut self, bodies: Vec<Vec<u8>>) -> StoreView {
        self.store.run_step(self.now, bodies);
        while self.store.run_step(self.now, []) {}
        self.store.get_view(self.now)
    }

    fn receive_packets(&mut self, spool: &mut Spool, count: usize) -> StoreView {
        self.deliver_packets(spool.read_packets(count, SYMBOL_BYTES).unwrap())
    }

    fn receive_file(&mut self, name: &str, content: &[u8], nonce: u32) -> StoreView {
        let count = content.len() / SYMBOL_BYTES * 11 / 10 + 10;
        self.receive_packets(&mut create_spool(name, content, nonce), count)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn list_visible_names(&self) -> Vec<String> {
        let mut names = list_names(self.directory.path());
        names.retain(|name| name != ".lectern");
        names
    }

    fn find_partial_path(&self) -> PathBuf {
        let directory = self.get_path(".lectern/partial");
        directory.join(&list_names(&directory)[0])
    }

    #[track_caller]
    fn assert_content(&self, name: &str, expected: &[u8]) {
        assert!(fs::read(self.get_path(name)).unwrap() == expected);
    }
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = directory.read_dir().unwrap();
    let mut names =
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn file_of_any_size_needs_about_its_own_size_in_packets() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for size_bytes in [
        0,
        1,
        SYMBOL_BYTES,
        SYMBOL_BYTES + 1,
        100_000,
        8192 * SYMBOL_BYTES + 1,
    ] {
        let content = generate_content(size_bytes, 1);
        let mut spool = create_spool("a.bin", &content, u32::MAX);
        let mut receiver = Receiver::new(QUOTA_BYTES);
        let mut received_count = 0;
        while receiver.list_visible_names().is_empty() {
            let mut bodies = spool.read_packets(1, SYMBOL_BYTES).unwrap();
            bodies.retain(|_| rng.random_bool(0.8));
            received_count += bodies.len();
            assert!(
                received_count <= size_bytes / SYMBOL_BYTES * 104 / 100 + 12,
                "{size_bytes}"
            );
            receiver.deliver_packets(bodies);
        }
        receiver.assert_content("a.bin", &content);
        assert_eq!(list_names(&receiver.get_path(".lectern/partial")), [""; 0]);
    }
}

#[test]
fn symbols_before_the_descriptor_count_and_duplicates_do_not() {
    let content = generate_content(SIZE_BYTES, 1);
    let bodies = create_spool("a.bin", &content, 1).read_packets(SYMBOL_COUNT + 8, SYMBOL_BYTES);
    let bodies = bodies.unwrap();
    let mut receiver = Receiver::new(QUOTA_BYTES);
    for _ in 0..3 {
        let view = receiver.deliver_packets(bodies[1..102].to_vec());
        assert_eq!(view.incoming[0].received_bytes as usize, SIZE_BYTES / 2);
    }
    receiver.deliver_packets(bodies[102..].to_vec());
    receiver.assert_content("a.bin", &content);
}

#[test]
fn restarted_receiver_completes_from_a_second_transfer() {
    let content = generate_content(SIZE_BYTES, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    let view = receiver.receive_packets(&mut create_spool("a.bin", &content, 1), 150);
    assert_eq!(view.incoming[0].state, IncomingState::Receiving);
    assert_eq!(receiver.list_visible_names(), [""; 0]);
    let mut receiver = receiver.restart();
    let resumed = &receiver.deliver_packets(Vec::new()).incoming[0];
    assert_eq!(resumed.state, IncomingState::Interrupted);
    assert_eq!(resumed.received_bytes, view.incoming[0].received_bytes);
    receiver.receive_packets(&mut create_spool("a.bin", &content, 777), 60);
    receiver.assert_content("a.bin", &content);
}

#[test]
fn power_loss_costs_only_the_symbols_from_the_first_damaged_one() {
    let content = generate_content(SIZE_BYTES, 1);
    let damage_offset = 120 * SYMBOL_BYTES as u64;
    let faults: [fn(&File, u64) -> std::io::Result<()>; 3] = [
        |file, offset| file.set_len(offset),
        |file, offset| file.write_all_at(&[0; 4096], offset),
        |file, offset| file.write_all_at(b"stale", offset),
    ];
    for apply_fault in faults {
        let mut spool = create_spool("a.bin", &content, 1);
        let mut receiver = Receiver::new(QUOTA_BYTES);
        receiver.receive_packets(&mut spool, 150);
        let file = File::options()
            .write(true)
            .open(receiver.find_partial_path());
        apply_fault(&file.unwrap(), damage_offset).unwrap();
        fs::write(receiver.get_path(".lectern/partial/.tmp-output"), "half").unwrap();
        let mut receiver = receiver.restart();
        receiver.receive_packets(&mut spool, 90);
        receiver.assert_content("a.bin", &content);
        assert_eq!(list_names(&receiver.get_path(".lectern/partial")), [""; 0]);
    }
}

#[test]
#[should_panic(expected = "the restore has cost symbols")]
fn known_issue_restore_over_an_incomplete_file_costs_its_newer_symbols() {
    let mut spool = create_spool("a.bin", &generate_content(SIZE_BYTES, 1), 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    receiver.receive_packets(&mut spool, SYMBOL_COUNT / 10);
    let backup = fs::read(receiver.find_partial_path()).unwrap();
    receiver.receive_packets(&mut spool, SYMBOL_COUNT / 2);
    fs::write(receiver.find_partial_path(), backup).unwrap();
    receiver.receive_packets(&mut spool, SYMBOL_COUNT * 3 / 4);
    let names = receiver.list_visible_names();
    assert_eq!(names, ["a.bin"], "the restore has cost symbols");
}

#[test]
fn crash_between_naming_a_file_and_removing_its_symbols_stores_it_once() {
    let content = generate_content(SIZE_BYTES, 1);
    let mut spool = create_spool("a.bin", &content, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    receiver.receive_packets(&mut spool, 150);
    let (partial_path, link_path) = (receiver.find_partial_path(), receiver.get_path(".link"));
    fs::hard_link(&partial_path, &link_path).unwrap();
    receiver.receive_packets(&mut spool, 60);
    fs::rename(link_path, partial_path).unwrap();
    fs::remove_file(receiver.get_path(".lectern/received/a.bin")).unwrap();
    let mut receiver = receiver.restart();
    let view = receiver.deliver_packets(Vec::new());
    assert_eq!((view.received.len(), view.incoming.len()), (1, 0));
    assert_eq!(receiver.list_visible_names(), ["a.bin"]);
}

#[test]
fn nothing_is_overwritten_and_only_received_files_are_listed() {
    let [first, second] = [1, 2].map(|seed| generate_content(5000, seed));
    let mut receiver = Receiver::new(QUOTA_BYTES);
    fs::write(receiver.get_path("a.pdf"), "own").unwrap();
    std::os::unix::fs::symlink("target", receiver.get_path("a (2).pdf")).unwrap();
    for nonce in 0..3 {
        receiver.receive_file("a.pdf", &first, nonce);
        receiver.receive_file("a.pdf", &second, nonce);
        receiver = receiver.restart();
    }
    assert_eq!(
        receiver.list_visible_names(),
        ["a (2).pdf", "a (3).pdf", "a (4).pdf", "a.pdf"]
    );
    receiver.assert_content("a.pdf", b"own");
    receiver.assert_content("a (3).pdf", &first);
    receiver.assert_content("a (4).pdf", &second);
    assert_eq!(receiver.deliver_packets(Vec::new()).received.len(), 2);
}

#[test]
fn removed_file_returns_with_the_next_transfer_and_not_with_the_current_one() {
    let content = generate_content(5000, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    receiver.receive_file("a.bin", &content, 1);
    fs::remove_file(receiver.get_path("a.bin")).unwrap();
    receiver.now += Duration::from_secs(5);
    let view = receiver.receive_file("a.bin", &content, 1);
    assert_eq!((view.received.len(), view.used_bytes), (0, 0));
    receiver.receive_file("a.bin", &content, 2);
    receiver.assert_content("a.bin", &content);
}

#[test]
fn content_that_fails_its_hash_never_appears() {
    let content = generate_content(SIZE_BYTES, 1);
    let mut spool = create_spool("a.bin", &content, 1);
    let mut bodies = spool.read_packets(SYMBOL_COUNT + 6, SYMBOL_BYTES).unwrap();
    bodies[5][100] ^= 1;
    let mut receiver = Receiver::new(QUOTA_BYTES);
    let problem = receiver.deliver_packets(bodies).problem.unwrap();
    assert!(problem.contains("does not match its hash"), "{problem}");
    assert_eq!(receiver.list_visible_names(), [""; 0]);
    receiver.now += Duration::from_secs(5);
    assert_eq!(receiver.receive_packets(&mut spool, 300).problem, None);
    receiver.assert_content("a.bin", &content);
}

#[test]
fn quota_refuses_a_file_until_there_is_room() {
    let [first, second] = [1, 2].map(|seed| generate_content(SIZE_BYTES, seed));
    let mut receiver = Receiver::new(SIZE_BYTES as u64 * 3 / 2);
    receiver.receive_file("a.bin", &first, 1);
    let view = receiver.receive_file("b.bin", &second, 1);
    assert_eq!(view.incoming[0].state, IncomingState::Refused);
    assert!(view.problem.unwrap().contains("--files-quota-mib"));
    fs::remove_file(receiver.get_path("a.bin")).unwrap();
    receiver.now += Duration::from_secs(5);
    assert_eq!(receiver.receive_file("b.bin", &second, 1).problem, None);
    receiver.assert_content("b.bin", &second);
}

#[test]
fn incomplete_file_yields_its_space_only_after_an_hour_of_silence() {
    let [first, second] = [1, 2].map(|seed| generate_content(SIZE_BYTES, seed));
    let mut receiver = Receiver::new(SIZE_BYTES as u64 * 3 / 2);
    receiver.receive_packets(&mut create_spool("a.bin", &first, 1), 50);
    for (delay_s, expected_count) in [(3599, 0), (5, 1)] {
        receiver.now += Duration::from_secs(delay_s);
        let view = receiver.receive_file("b.bin", &second, 1);
        assert_eq!(view.received.len(), expected_count);
    }
}

#[test]
fn oldest_of_64_interrupted_files_yields_to_a_new_one() {
    let mut receiver = Receiver::new(QUOTA_BYTES);
    for seed in 0..64 {
        let content = generate_content(20 * SYMBOL_BYTES, seed);
        receiver.receive_packets(&mut create_spool(&format!("{seed}.bin"), &content, 1), 10);
        receiver.now += Duration::from_secs(1);
    }
    let view = receiver.receive_file("new.bin", &generate_content(SIZE_BYTES, 64), 1);
    assert_eq!((view.received.len(), view.incoming.len()), (1, 63));
    assert!(view.incoming.iter().all(|file| file.name != "0.bin"));
}

#[test]
fn change_of_the_symbol_size_leaves_one_file_and_no_incomplete_one() {
    let content = generate_content(SIZE_BYTES, 1);
    let mut spool = create_spool("a.bin", &content, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    receiver.receive_packets(&mut spool, 50);
    let view = receiver.deliver_packets(spool.read_packets(260, SMALL_SYMBOL_BYTES).unwrap());
    assert_eq!((view.received.len(), view.incoming.len()), (1, 0));
    receiver.assert_content("a.bin", &content);
}

#[test]
fn unsafe_name_on_air_stores_nothing() {
    let mut receiver = Receiver::new(QUOTA_BYTES);
    for name in [
        "../a",
        "/a",
        "a/b",
        "a\\b",
        ".lectern",
        "..",
        "",
        " ",
        "a\0",
        "a\n",
        "a\u{202e}fdp",
    ] {
        let bodies = create_spool(name, b"text", 1)
            .read_packets(10, SYMBOL_BYTES)
            .unwrap();
        assert!(FileBody::parse(&bodies[0]).is_err(), "{name:?}");
        let view = receiver.deliver_packets(bodies);
        assert_eq!((view.received.len(), view.incoming.len()), (0, 0));
    }
}

#[test]
fn second_station_cannot_open_the_directory() {
    let receiver = Receiver::new(QUOTA_BYTES);
    let error = FileStore::open(receiver.directory.path(), QUOTA_BYTES).err();
    assert_eq!(error.unwrap().to_string(), "another station uses it");
}

#[test]
fn file_is_served_only_while_it_has_the_received_content() {
    type Change = fn(&Path, &Path) -> std::io::Result<()>;
    let changes: [(Change, bool); 5] = [
        (|path, other| fs::rename(other, path), false),
        (|path, other| fs::copy(other, path).map(drop), false),
        (
            |path, other| fs::remove_file(path).and(std::os::unix::fs::symlink(other, path)),
            false,
        ),
        (
            |path, other| fs::copy(path, other).and(fs::rename(other, path)),
            true,
        ),
        (
            |path, _| File::open(path)?.set_modified(std::time::UNIX_EPOCH),
            true,
        ),
    ];
    for (index, (apply_change, is_kept)) in changes.into_iter().enumerate() {
        let mut receiver = Receiver::new(QUOTA_BYTES);
        let file = receiver.receive_file("quiz", b"blank", 1).received[0].clone();
        assert!(file.open(receiver.directory.path()).is_ok());
        // File times advance once in each timer tick of the kernel.
        std::thread::sleep(Duration::from_millis(20));
        fs::write(receiver.get_path("other"), "marks").unwrap();
        apply_change(&receiver.get_path("quiz"), &receiver.get_path("other")).unwrap();
        assert!(file.open(receiver.directory.path()).is_err(), "{index}");
        if index % 2 == 1 {
            receiver = receiver.restart();
        }
        receiver.now += Duration::from_secs(5);
        let files = receiver.deliver_packets(Vec::new()).received;
        assert_eq!(files.len(), usize::from(is_kept), "{index}");
        assert!(
            files
                .iter()
                .all(|file| file.open(receiver.directory.path()).is_ok())
        );
    }
}

#[test]
fn removed_file_returns_only_with_a_new_transfer_even_after_a_restart() {
    let mut receiver = Receiver::new(QUOTA_BYTES);
    let mut spool = create_spool("answers", b"42", 1);
    assert_eq!(receiver.receive_packets(&mut spool, 20).received.len(), 1);
    fs::remove_file(receiver.get_path("answers")).unwrap();
    let mut receiver = receiver.restart();
    for symbol_bytes in [SYMBOL_BYTES, SMALL_SYMBOL_BYTES] {
        receiver.deliver_packets(spool.read_packets(300, symbol_bytes).unwrap());
        assert_eq!(receiver.list_visible_names(), [""; 0]);
    }
    receiver.receive_file("answers", b"42", 2);
    receiver.assert_content("answers", b"42");
}

#[test]
fn removed_directory_is_created_and_locked_again() {
    let mut receiver = Receiver::new(QUOTA_BYTES);
    fs::remove_dir_all(&receiver.directory).unwrap();
    assert_eq!(receiver.deliver_packets(Vec::new()).problem, None);
    let error = FileStore::open(receiver.directory.path(), QUOTA_BYTES).err();
    assert_eq!(error.unwrap().to_string(), "another station uses it");
}

#[test]
fn problem_of_a_refused_file_ends_with_its_cause() {
    let mut receiver = Receiver::new(15);
    receiver.receive_file("a", &[1; 10], 1);
    receiver.receive_file("b", &[2; 10], 2);
    receiver.now += Duration::from_secs(5);
    assert!(receiver.deliver_packets(Vec::new()).problem.is_some());
    fs::remove_file(receiver.get_path("a")).unwrap();
    receiver.now += Duration::from_secs(5);
    let view = receiver.deliver_packets(Vec::new());
    assert_eq!(view.problem, None);
    assert!(
        view.incoming[0]
            .error
            .as_ref()
            .unwrap()
            .contains("send it again")
    );
    receiver.receive_file("b", &[2; 10], 3);
    receiver.assert_content("b", &[2; 10]);
}

#[test]
fn file_counts_once_against_the_quota_whatever_its_symbol_sizes() {
    let content = generate_content(SIZE_BYTES, 1);
    let mut spool = create_spool("a.bin", &content, 1);
    let mut receiver = Receiver::new(SIZE_BYTES as u64 * 3 / 2);
    receiver.receive_packets(&mut spool, 1);
    let view = receiver.deliver_packets(spool.read_packets(100, SMALL_SYMBOL_BYTES).unwrap());
    assert_eq!((view.used_bytes, view.problem), (SIZE_BYTES as u64, None));
    receiver.deliver_packets(spool.read_packets(160, SMALL_SYMBOL_BYTES).unwrap());
    receiver.assert_content("a.bin", &content);
}

#[test]
fn file_that_can_never_fit_evicts_no_incomplete_file() {
    let mut receiver = Receiver::new(SIZE_BYTES as u64 * 5 / 2);
    receiver.receive_file("a.bin", &generate_content(SIZE_BYTES, 1), 1);
    let mut spool = create_spool("b.bin", &generate_content(SIZE_BYTES, 2), 1);
    receiver.receive_packets(&mut spool, 150);
    receiver.now += Duration::from_secs(3600);
    receiver.receive_file("c.bin", &generate_content(2 * SIZE_BYTES, 3), 1);
    assert_eq!(receiver.receive_packets(&mut spool, 60).received.len(), 2);
}

/// Runs `test` in a child process with a private mount namespace.
fn run_in_mount_namespace(test: impl FnOnce()) {
    const VARIABLE: &str = "LECTERN_TEST_NAMESPACE";
    if std::env::var_os(VARIABLE).is_some() {
        return test();
    }
    let directory = TempDir::new().unwrap();
    let output = std::process::Command::new("unshare")
        .args(["--map-root-user", "--mount"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(VARIABLE, "1")
        .env("TMPDIR", directory.path())
        .output();
    let output = output.unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains(" 1 passed"), "{text}{output:?}");
}

fn run_mount_command(command_line: &str, paths: &[&Path]) {
    let mut words = command_line.split(' ');
    let mut command = std::process::Command::new(words.next().unwrap());
    assert!(command.args(words).args(paths).status().unwrap().success());
}

#[test]
fn incomplete_file_never_takes_the_reserve_of_its_disk() {
    const DISK_BYTES: usize = 8 * SIZE_BYTES;
    run_in_mount_namespace(|| {
        for silence_s in [0, 60] {
            let directory = TempDir::new().unwrap();
            let command_line = format!("mount -n -t tmpfs -o size={DISK_BYTES} none");
            run_mount_command(&command_line, &[directory.path()]);
            let mut receiver = Receiver::open(directory, QUOTA_BYTES);
            let content = generate_content(SIZE_BYTES, 1);
            let mut spool = create_spool("a.bin", &content, 1);
            receiver.receive_packets(&mut spool, 10);
            fs::write(receiver.get_path("talk.mkv"), vec![1; 7 * SIZE_BYTES]).unwrap();
            receiver.now += Duration::from_secs(silence_s);
            let problem = receiver.receive_packets(&mut spool, 300).problem.unwrap();
            fs::write(receiver.get_path("more.mkv"), vec![1; DISK_BYTES / 20]).unwrap();
            assert!(problem.contains("the disk is full"), "{problem}");

            fs::remove_file(receiver.get_path("talk.mkv")).unwrap();
            receiver.now += Duration::from_secs(5);
            receiver.receive_packets(&mut spool, 200);
            receiver.assert_content("a.bin", &content);
        }
    });
}

#[test]
fn symbols_on_a_late_or_read_only_disk_are_kept() {
    run_in_mount_namespace(|| {
        for is_read_only in [false, true] {
            let content = generate_content(SIZE_BYTES, 1);
            let mut spool = create_spool("a.bin", &content, 1);
            let mut receiver = Receiver::new(QUOTA_BYTES);
            receiver.receive_packets(&mut spool, 150);
            drop(receiver.store);
            let (disk, directory) = (receiver.directory, TempDir::new().unwrap());
            if is_read_only {
                run_mount_command("mount -n -o bind,ro", &[disk.path(), directory.path()]);
            }
            let mut receiver = Receiver::open(directory, QUOTA_BYTES);
            // These include a descriptor.
            receiver.receive_packets(&mut spool, 50);
            let path = receiver.directory.path();
            if is_read_only {
                run_mount_command("mount -n -o remount,bind,rw", &[path]);
                receiver.now += Duration::from_secs(5);
                receiver.receive_packets(&mut spool, 50);
            } else {
                run_mount_command("mount -n -o bind", &[disk.path(), path]);
            }
            receiver.receive_packets(&mut spool, 20);
            receiver.assert_content("a.bin", &content);
        }
    });
}

#[test]
fn file_completes_on_a_disk_that_was_mounted_again() {
    run_in_mount_namespace(|| {
        let directory = TempDir::new().unwrap();
        run_mount_command("mount -n -t tmpfs none", &[directory.path()]);
        let mut receiver = Receiver::open(directory, QUOTA_BYTES);
        let content = generate_content(SIZE_BYTES, 1);
        let mut spool = create_spool("a.bin", &content, 1);
        receiver.receive_packets(&mut spool, 100);
        // The descriptors of the old mount fail from now on, as those of a disconnected disk do.
        let (path, disk) = (receiver.directory.path(), TempDir::new().unwrap());
        run_mount_command("cp -aT", &[path, disk.path()]);
        run_mount_command("mount -n -o remount,size=150k", &[path]);
        receiver.receive_packets(&mut spool, 50);
        run_mount_command(
            "mount -n -o bind",
            &[disk.path(), receiver.directory.path()],
        );
        receiver.now += Duration::from_secs(5);
        assert_eq!(receiver.receive_packets(&mut spool, 110).problem, None);
        receiver.assert_content("a.bin", &content);
    });
}

#[test]
fn silence_of_an_incomplete_file_includes_the_time_before_a_restart() {
    for (age_s, expected_count) in [(3000, 0), (3700, 1)] {
        let mut receiver = Receiver::new(QUOTA_BYTES);
        let content = generate_content(SIZE_BYTES, 1);
        receiver.receive_packets(&mut create_spool("a.bin", &content, 1), 50);
        let write_time = std::time::SystemTime::now() - Duration::from_secs(age_s);
        let file = File::open(receiver.find_partial_path()).unwrap();
        file.set_modified(write_time).unwrap();
        drop(receiver.store);
        let mut receiver = Receiver::open(receiver.directory, SIZE_BYTES as u64 * 3 / 2);
        let view = receiver.receive_file("b.bin", &generate_content(SIZE_BYTES, 2), 1);
        assert_eq!(view.received.len(), expected_count);
    }
}

#[test]
fn file_is_listed_again_after_it_was_missing_or_partly_restored() {
    let content = generate_content(5000, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    receiver.receive_file("a.bin", &content, 1);
    fs::remove_file(receiver.get_path("a.bin")).unwrap();
    let mut receiver = receiver.restart();
    for (data, expected_count) in [(&content[..100], 0), (&[0; 5000], 0), (&content, 1)] {
        // File times advance once in each timer tick of the kernel.
        std::thread::sleep(Duration::from_millis(20));
        fs::write(receiver.get_path("a.bin"), data).unwrap();
        receiver.now += Duration::from_secs(5);
        let view = receiver.deliver_packets(Vec::new());
        assert_eq!(view.received.len(), expected_count);
        assert_eq!(view.used_bytes, 5000 * expected_count as u64);
    }
}

/// Returns the bytes that the calling thread has read from any file.
fn count_read_bytes() -> usize {
    let text = fs::read_to_string("/proc/thread-self/io").unwrap();
    text.split_whitespace().nth(1).unwrap().parse().unwrap()
}

#[test]
fn large_file_is_hashed_in_short_steps_that_store_other_files() {
    let content = vec![7; 12 << 20];
    let mut spool = create_spool("large.bin", &content, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    fs::write(receiver.get_path("large.bin"), &content).unwrap();
    for (name, is_backup) in [("a", false), ("b", true)] {
        let mut bodies = create_spool(name, b"text", 1).read_packets(10, SYMBOL_BYTES);
        if is_backup {
            std::thread::sleep(Duration::from_millis(20));
            fs::hard_link(receiver.get_path("large.bin"), receiver.get_path(".link")).unwrap();
            receiver.now += Duration::from_secs(5);
        } else {
            let large_bodies = spool.read_packets(10, SYMBOL_BYTES).unwrap();
            bodies.as_mut().unwrap().extend(large_bodies);
        }
        let start_bytes = count_read_bytes();
        assert!(receiver.store.run_step(receiver.now, bodies.unwrap()));
        let read_bytes = count_read_bytes() - start_bytes;
        assert!(read_bytes < 3 << 20, "one step read {read_bytes} bytes");
        receiver.assert_content(name, b"text");
        assert!(receiver.store.get_view(receiver.now).used_bytes > 12 << 20);
        let view = receiver.deliver_packets(Vec::new());
        assert!(view.received.iter().any(|file| file.name == "large.bin"));
        assert_eq!((view.incoming.len(), view.problem), (0, None));
    }
}

#[test]
fn file_is_stored_beside_a_large_one_of_the_same_name_and_size() {
    let content = generate_content(5 << 20, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    fs::write(receiver.get_path("a.bin"), vec![0; content.len()]).unwrap();
    assert_eq!(
        receiver.receive_file("a.bin", &content, 1).received.len(),
        1
    );
    receiver.assert_content("a (2).bin", &content);
}

#[test]
fn large_incomplete_file_is_read_in_steps_that_lose_no_new_symbol() {
    // The file has three blocks, and a step reads at most two.
    let content = generate_content(17_000 * SYMBOL_BYTES, 1);
    let mut spool = create_spool("a.bin", &content, 1);
    let mut receiver = Receiver::new(QUOTA_BYTES);
    let view = receiver.receive_packets(&mut spool, 16_500);
    let mut receiver = receiver.restart();
    let bodies = spool.read_packets(1000, SYMBOL_BYTES).unwrap();
    let start_bytes = count_read_bytes();
    receiver.store.run_step(receiver.now, bodies);
    let read_bytes = (count_read_bytes() - start_bytes) as u64;
    assert!(
        read_bytes < view.incoming[0].received_bytes * 3 / 4,
        "one step read {read_bytes} bytes"
    );
    receiver.deliver_packets(Vec::new());
    receiver.assert_content("a.bin", &content);
}

#[test]
fn file_counts_as_removed_from_another_directory_only_while_it_is_unchanged() {
    let [hidden, disk] = [(); 2].map(|()| {
        let mut receiver = Receiver::new(QUOTA_BYTES);
        receiver.receive_file("a", b"notes", 1);
        receiver
    });
    let was_removed =
        || was_removed_from(hidden.directory.path(), "a", disk.directory.path()).unwrap();
    fs::write(disk.get_path("a"), "damaged").unwrap();
    assert!(!was_removed());
    fs::remove_file(disk.get_path("a")).unwrap();
    assert!(was_removed());
    fs::write(hidden.get_path("a"), "annotated notes").unwrap();
    assert!(!was_removed());
}

#[test]
fn record_is_not_copied_without_its_older_file() {
    let (mut hidden, disk) = (Receiver::new(QUOTA_BYTES), TempDir::new().unwrap());
    hidden.receive_file("older", b"notes", 1);
    hidden.receive_file("newer", b"slides", 2);
    let (file, epoch) = (File::open(hidden.get_path("older")), std::time::UNIX_EPOCH);
    file.unwrap().set_modified(epoch).unwrap();
    let min_time = epoch + Duration::from_secs(10);
    copy_transfer_records(hidden.directory.path(), disk.path(), Some(min_time)).unwrap();
    let records = disk.path().join(".lectern/transfers").read_dir().unwrap();
    assert_eq!(records.count(), 1);
    assert!(was_removed_from(hidden.directory.path(), "newer", disk.path()).unwrap());
}

#[test]
fn symbols_are_copied_to_another_disk_one_block_in_each_step() {
    let content = generate_content(2 * 8192 * SYMBOL_BYTES + 1, 1);
    let mut spool = create_spool("a.bin", &content, 1);
    let (mut receiver, old_disk) = (Receiver::new(QUOTA_BYTES), TempDir::new().unwrap());
    let old_bytes = receiver.receive_packets(&mut spool, 15_000).incoming[0].received_bytes;
    fs::rename(&receiver.directory, &old_disk).unwrap();
    receiver.store.run_step(receiver.now, []);
    let copied_bytes = receiver.store.get_view(receiver.now).incoming[0].received_bytes;
    assert!(
        copied_bytes < old_bytes / 2,
        "one step copied {copied_bytes} bytes"
    );
    receiver.receive_packets(&mut spool, 2500);
    receiver.assert_content("a.bin", &content);
}

#[test]
fn symbols_of_a_paused_transfer_outlast_a_mount_but_not_their_deletion() {
    run_in_mount_namespace(|| {
        for is_deleted in [false, true] {
            let mut receiver = Receiver::new(QUOTA_BYTES);
            let mut spool = create_spool("a.bin", &generate_content(SIZE_BYTES, 1), 1);
            receiver.receive_packets(&mut spool, SYMBOL_COUNT * 4 / 5);
            receiver.now += Duration::from_secs(10);
            match is_deleted {
                true => fs::remove_dir_all(&receiver.directory).unwrap(),
                false => run_mount_command("mount -n -t tmpfs none", &[receiver.directory.path()]),
            }
            receiver.deliver_packets(Vec::new());
            let view = receiver.receive_packets(&mut spool, SYMBOL_COUNT / 2);
            assert_eq!(view.received.is_empty(), is_deleted);
        }
    });
}

#[test]
fn interrupted_file_neither_follows_a_renamed_directory_nor_is_a_problem_on_a_full_disk() {
    run_in_mount_namespace(|| {
        for is_renamed in [false, true] {
            let (mut receiver, archive) = (Receiver::new(QUOTA_BYTES), TempDir::new().unwrap());
            let mut spool = create_spool("a.bin", &generate_content(SIZE_BYTES, 1), 1);
            receiver.receive_packets(&mut spool, SYMBOL_COUNT / 2);
            receiver.now += Duration::from_secs(10);
            let path = receiver.directory.path();
            match is_renamed {
                true => fs::rename(path, &archive).unwrap(),
                false => run_mount_command("mount -n -t tmpfs -o size=64k none", &[path]),
            }
            let view = receiver.deliver_packets(Vec::new());
            assert!(view.incoming.is_empty(), "{:?}", view.incoming);
        }
    });
}

#[test]
fn file_that_a_mount_hides_is_stored_again() {
    run_in_mount_namespace(|| {
        let mut receiver = Receiver::new(QUOTA_BYTES);
        receiver.receive_file("a.bin", b"notes", 1);
        run_mount_command("mount -n -t tmpfs none", &[receiver.directory.path()]);
        receiver.receive_file("a.bin", b"notes", 1);
        receiver.assert_content("a.bin", b"notes");
        // A directory that its user removes is another matter.
        let mut receiver = Receiver::new(QUOTA_BYTES);
        receiver.receive_file("a.bin", b"notes", 1);
        fs::remove_dir_all(&receiver.directory).unwrap();
        assert_eq!(
            receiver.receive_file("a.bin", b"notes", 1).received.len(),
            0
        );
    });
}

#[test]
fn file_that_a_mount_hides_is_not_incomplete_once_moved_and_a_deleted_one_stays_deleted() {
    run_in_mount_namespace(|| {
        let mut receiver = Receiver::new(QUOTA_BYTES);
        let content = generate_content(SIZE_BYTES, 1);
        receiver.receive_file("deleted.bin", b"notes", 1);
        receiver.receive_file("moved.bin", &content, 1);
        fs::remove_file(receiver.get_path("deleted.bin")).unwrap();
        let marker_path = receiver.get_path(".lectern/received/moved.bin");
        let marker = fs::read(&marker_path).unwrap();
        run_mount_command("mount -n -t tmpfs none", &[receiver.directory.path()]);
        receiver.receive_file("deleted.bin", b"notes", 1);
        assert_eq!(receiver.list_visible_names(), [""; 0]);

        receiver.receive_packets(&mut create_spool("moved.bin", &content, 1), 10);
        fs::write(receiver.get_path("moved.bin"), &content).unwrap();
        fs::write(marker_path, marker).unwrap();
        receiver.now += Duration::from_secs(10);
        let view = receiver.deliver_packets(Vec::new());
        assert_eq!(
            (view.incoming, view.used_bytes),
            (vec![], SIZE_BYTES as u64)
        );
    });
}

#[test]
fn file_that_just_fits_beside_the_reserve_of_its_disk_is_stored() {
    const FILE_BYTES: usize = 20 * SIZE_BYTES;
    run_in_mount_namespace(|| {
        let (directory, disk_bytes) =
            (TempDir::new().unwrap(), (2 * FILE_BYTES + 10_000) * 20 / 19);
        let command_line = format!("mount -n -t tmpfs -o size={disk_bytes} none");
        run_mount_command(&command_line, &[directory.path()]);
        let mut receiver = Receiver::open(directory, QUOTA_BYTES);
        let content = generate_content(FILE_BYTES, 1);
        let mut spool = create_spool("a.bin", &content, 1);
        for _ in 0..21 {
            assert_eq!(
                receiver.receive_packets(&mut spool, SYMBOL_COUNT).problem,
                None
            );
        }
        receiver.assert_content("a.bin", &content);
    });
}

/// The symbols are not a valid code, which shows only when a block is decoded.
#[test]
fn symbols_of_the_largest_file_of_fat32_fit_in_such_files() {
    const MAX_FAT32_BYTES: u64 = u32::MAX as u64;
    let mut descriptor = create_spool("a", &[], 1).get_descriptor().clone();
    (descriptor.size_bytes, descriptor.block_symbol_count) = (MAX_FAT32_BYTES, 8192);
    let symbols = (0..descriptor.get_block_count() as u16).map(|block_index| {
        FileBody::Symbol(lectern_wire::file::FileSymbol {
            file_id: descriptor.get_id(),
            block_index,
            symbol_id: 9000,
            data: &[1; SYMBOL_BYTES],
        })
    });
    let bodies = std::iter::once(FileBody::Descriptor(descriptor.clone())).chain(symbols);
    let mut receiver = Receiver::new(u64::MAX);
    let view = receiver.deliver_packets(bodies.map(|body| body.to_bytes()).collect());
    assert_eq!(
        view.incoming[0].received_bytes,
        MAX_FAT32_BYTES / 8192,
        "{view:?}"
    );
    for entry in receiver.get_path(".lectern/partial").read_dir().unwrap() {
        assert!(entry.unwrap().metadata().unwrap().len() <= MAX_FAT32_BYTES);
    }
    let view = receiver.restart().deliver_packets(Vec::new());
    assert_eq!(view.incoming[0].received_bytes, MAX_FAT32_BYTES / 8192);
}
