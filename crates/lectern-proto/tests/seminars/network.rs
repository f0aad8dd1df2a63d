//! Four stations with disks on a lossless channel with 270 ms of delay.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_proto::{Station, StationConfig};
use lectern_types::*;
use lectern_wire::NetworkKey;

const KEY: NetworkKey = NetworkKey::from_bytes([1; 32]);
pub const LECTURER: usize = 0;
pub const SUCCESSOR: usize = 1;
pub const CAMPUS: usize = 2;
pub const WITNESS: usize = 3;

/// Returns what a correct wall clock reads at `time`.
pub fn convert_to_unix_time(time: LocalTime) -> u32 {
    1_800_000_000 + (time.as_micros() / 1_000_000) as u32
}

/// The content of a state file, and when it was written.
pub type Disk = Option<(Vec<u8>, LocalTime)>;

#[derive(Default)]
pub struct Host {
    pub name: &'static str,
    pub station: Option<Station>,
    pub view: StateView,
    pub disk: Disk,
    pub is_downlink_cut: bool,
    pub is_uplink_cut: bool,
    pub is_disk_stalled: bool,
    pub floor: FloorView,
}

pub struct Network {
    pub now: LocalTime,
    pub hosts: [Host; 4],
    /// Every packet that the channel has carried.
    pub packets: Vec<Vec<u8>>,
    in_flight: VecDeque<(LocalTime, Vec<u8>)>,
}

impl Network {
    /// Starts every station, and lets the lecturer present.
    pub fn start() -> Self {
        let mut network = Self {
            now: LocalTime::default(),
            hosts: ["Namur", "Arlon", "Mons", "Ghent"].map(|name| Host {
                name,
                ..Default::default()
            }),
            packets: Vec::new(),
            in_flight: VecDeque::new(),
        };
        (0..4).for_each(|index| network.start_station(index));
        network.take_role(LECTURER);
        network
    }

    /// Like [`Self::start`], with the title "Optics" and the campus's answer to an open poll, its
    /// question "Why?" and the reply "Yes." to another.
    pub fn start_with_entries() -> Self {
        let mut network = Self::start();
        network.run_command(LECTURER, Command::SetDescription("Optics".into()));
        network.open_poll(LECTURER);
        network.answer_poll(CAMPUS, [1, 0]);
        network.reply_to_question(LECTURER, CAMPUS, "Yes.");
        network.ask_question(CAMPUS, "Why?");
        network.assert_entries();
        network
    }

    /// Starts a new process, which reads the host's disk.
    pub fn start_station(&mut self, index: usize) {
        let mut seed = [index as u8; 32];
        seed[..8].copy_from_slice(&self.now.as_micros().to_be_bytes());
        self.start_process(index, seed);
    }

    /// Like [`Self::start_station`], with the randomness of `seed`.
    pub fn start_process(&mut self, index: usize, seed: [u8; 32]) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        let mut station = Station::new(StationConfig::new(host.name, KEY.into()), now, seed);
        station.enable_storage(now, convert_to_unix_time(now));
        if let Some((content, time)) = &host.disk {
            station.restore_state(now, content, now - *time).unwrap();
        }
        (host.station, host.view, host.floor) =
            (Some(station), Default::default(), Default::default());
    }

    /// Like [`Self::start_station`] after a reboot, so that only the wall clock dates the disk.
    pub fn reboot_station(&mut self, index: usize) {
        let (content, time) = self.hosts[index].disk.take().unwrap();
        self.start_station(index);
        let (now, station) = (self.now, self.get_station(index));
        (station.restore_state_from_wall_time(now, &content, convert_to_unix_time(time))).unwrap();
    }

    /// Kills the process, and waits until its packets have arrived.
    pub fn stop_station(&mut self, index: usize) {
        self.hosts[index].station = None;
        self.advance_s(1);
    }

    /// Runs `change` while the process gets neither packets nor timeouts.
    pub fn pause_station(&mut self, index: usize, change: impl FnOnce(&mut Self)) {
        let station = self.hosts[index].station.take();
        change(self);
        self.hosts[index].station = station;
    }

    /// Replaces the process by one that finds its checkpoint, and presents.
    pub fn resume_role(&mut self, index: usize) {
        self.restart_with_checkpoint(index);
        self.take_role(index);
    }

    /// Replaces the process by one that finds its checkpoint.
    pub fn restart_with_checkpoint(&mut self, index: usize) {
        let (now, mut checkpoint) = (self.now, None);
        self.get_station(index)
            .update_checkpoint(now, &mut checkpoint);
        self.stop_station(index);
        let disk = self.hosts[index].disk.take();
        self.start_station(index);
        let (now, station) = (self.now, self.get_station(index));
        station.restore_checkpoint(checkpoint.unwrap());
        let (content, time) = disk.unwrap();
        station.restore_state(now, &content, now - time).unwrap();
    }

    pub fn get_station(&mut self, index: usize) -> &mut Station {
        self.hosts[index].station.as_mut().unwrap()
    }

    pub fn submit_command(&mut self, index: usize, command: Command) -> Result<(), CommandError> {
        let now = self.now;
        self.get_station(index).handle_command(now, command)
    }

    pub fn run_command(&mut self, index: usize, command: Command) {
        self.submit_command(index, command).unwrap();
        self.advance_s(3);
    }

    pub fn run_chair_command(&mut self, index: usize, command: ChairCommand) {
        self.run_command(index, Command::Chair(command));
    }

    pub fn request_floor(&mut self, index: usize) {
        self.run_command(index, Command::RequestFloor(MediaSet::default()));
    }

    pub fn take_role(&mut self, index: usize) {
        self.submit_command(index, Command::RequestFloor(MediaSet::default()))
            .unwrap();
        self.submit_command(index, Command::RequestPresenter)
            .unwrap();
        for _ in 0..20 {
            self.advance_s(1);
            if self.hosts[index].floor.presenter_status == PresenterStatus::Presenting {
                return self.advance_s(2);
            }
        }
        panic!("station {index} does not present after 20 s");
    }

    pub fn ask_question(&mut self, index: usize, text: &str) {
        self.run_command(index, Command::AskQuestion(text.into()));
    }

    pub fn reply_to_question(&mut self, index: usize, asker_index: usize, text: &str) {
        self.ask_question(asker_index, "Really?");
        let id = self.hosts[index].view.questions.last().unwrap().id;
        self.run_chair_command(index, ChairCommand::ReplyToQuestion(id, text.into()));
    }

    pub fn open_poll(&mut self, index: usize) -> PollId {
        let command = ChairCommand::OpenPoll {
            kind: PollKind::Poll,
            question: "Which?".into(),
            options: vec!["A".into(), "B".into()],
        };
        self.run_chair_command(index, command);
        self.hosts[index].view.poll.as_ref().unwrap().id
    }

    pub fn answer_poll(&mut self, index: usize, counts: [u32; 2]) {
        let (id, counts) = (
            self.hosts[index].view.poll.as_ref().unwrap().id,
            counts.into(),
        );
        self.run_command(index, Command::AnswerPoll { id, counts });
    }

    pub fn get_tally(&self, index: usize) -> &[u32] {
        &self.hosts[index]
            .view
            .poll_records
            .last()
            .unwrap()
            .tally
            .counts
    }

    /// Asserts that every running station shows these questions, replies and phase of a poll.
    #[track_caller]
    pub fn assert_shown(&self, questions: &[&str], replies: &[&str], phase: Option<PollPhase>) {
        for Host { name, view, .. } in self.hosts.iter().filter(|host| host.station.is_some()) {
            let shown = (
                Vec::from_iter(view.questions.iter().map(|question| &*question.text)),
                Vec::from_iter(view.replies.iter().map(|reply| &*reply.text)),
                view.poll.as_ref().map(|poll| poll.phase),
            );
            assert_eq!(
                shown,
                (questions.into(), replies.into(), phase),
                "at {name}"
            );
        }
    }

    /// Asserts that every running station shows the entries of [`Self::start_with_entries`].
    #[track_caller]
    pub fn assert_entries(&self) {
        self.assert_shown(&["Why?"], &["Yes."], Some(PollPhase::Open));
        self.assert_title("Optics");
    }

    #[track_caller]
    pub fn assert_title(&self, expected: &str) {
        for host in self.hosts.iter().filter(|host| host.station.is_some()) {
            assert_eq!(&*host.view.title, expected, "at {}", host.name);
        }
    }

    pub fn advance_s(&mut self, duration_s: u32) {
        self.advance_ms(1000 * duration_s);
    }

    pub fn advance_ms(&mut self, duration_ms: u32) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            let now = self.now;
            while let Some((_, packet)) = self.in_flight.pop_front_if(|(time, _)| *time <= now) {
                let hosts = self.hosts.iter_mut().filter(|host| !host.is_downlink_cut);
                for station in hosts.filter_map(|host| host.station.as_mut()) {
                    station.handle_datagram(now, now, &mut packet.clone());
                }
            }
            (0..4).for_each(|index| self.poll_host(index));
        }
    }

    fn poll_host(&mut self, index: usize) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        let Some(station) = &mut host.station else {
            return;
        };
        if station.poll_timeout().is_some_and(|time| time <= now) {
            station.handle_timeout(now);
        }
        while !host.is_disk_stalled
            && let Some(content) = station.poll_write(now)
        {
            host.disk = Some((content, now));
            station.finish_write(now);
        }
        while let Some(Transmit { datagram, .. }) = station.poll_transmit(now) {
            if host.is_uplink_cut {
                continue;
            }
            self.packets.push(datagram.clone());
            self.in_flight
                .push_back((now + Duration::from_millis(270), datagram));
        }
        while let Some(event) = station.poll_event(now) {
            match event {
                Event::StateChanged(view) => host.view = *view,
                Event::FloorChanged(view) => host.floor = *view,
                _ => {}
            }
        }
    }
}
