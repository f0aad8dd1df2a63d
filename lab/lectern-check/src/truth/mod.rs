//! What really happened in a run. It is indexed once, and every station is then checked against it.

mod channel;
mod disks;
mod election;
mod entries;
mod frame;
mod grant;
mod implied;
mod link;
mod nonces;
mod placeholder;
mod playout;
mod repair;
mod resumption;
mod role;
mod run;
mod seminars;
mod sender;
mod source;
mod state;
mod studio;
mod traffic;
mod uploads;
mod values;

use lectern_trace::{Evidence, MILLISECOND, Micros, StationIndex};
use lectern_types::{GrantId, MediaKind, Slot};
use rayon::prelude::*;

pub use self::channel::{Channel, ControlPacket, ShortGrantPacket};
pub use self::entries::{Entries, EntryHistory};
pub use self::frame::Frame;
pub use self::grant::{Grant, GrantIndex};
pub use self::implied::is_countdown_accepted;
pub use self::link::Link;
pub use self::playout::PlayoutDelay;
pub use self::role::{GrantPeriod, Role, RoleGrant};
pub use self::run::RefusedAction;
pub use self::run::{Process, ProcessIndex, Run, Usage};
pub use self::seminars::{Seminars, Turn};
pub use self::sender::Sender;
pub use self::source::Source;
pub use self::state::{ExpectedState, StateItem};
pub use self::studio::StudioStream;
pub use self::traffic::GrantTraffic;
pub use self::values::{Showing, ShownState, Value, ValueHistory};
use crate::CheckError;
use crate::terms::select_long_outages;
use crate::time_set::{Span, TimeSet, intersect_spans};

/// The longest time between the starts of two packets that collide.
const COLLISION_MARGIN: Micros = 10 * MILLISECOND;

/// The runner's, the bus's and the senders' records of a run.
#[derive(Debug, Default)]
pub struct Truth {
    pub run: Run,
    pub channel: Channel,
    /// The records of each process, by [`ProcessIndex`]. Those of a receive-only process are empty.
    pub senders: Vec<Sender>,
    /// One entry for each grant and process that held it, sorted by ID and time.
    pub grants: Vec<Grant>,
    /// The reports of a grant by a second process that did not resume it.
    pub duplicate_grants: Vec<resumption::ReportedGrant>,
    pub role_grants: Vec<RoleGrant>,
    /// The soft state of each entry of `role_grants`.
    pub expected_states: Vec<ExpectedState>,
    /// The instants at which any holder was transmitting.
    pub on_air_times: TimeSet,
    pub seminars: Seminars,
    /// The first showing of each value in each turn, in time order.
    pub showings: Vec<Showing>,
    pub entries: Entries,
    /// Every reply, title and phase of a poll.
    pub values: Vec<ValueHistory>,
    /// Whether weather caused a long outage. The media metrics include those.
    pub has_long_fade: bool,
    unimpaired_link: Link,
}

impl Truth {
    pub fn read(evidence: &Evidence) -> Result<Self, CheckError> {
        let mut run = Run::read(&evidence.runner_log)?;
        let read_sender = |process: &Process| match evidence.station_logs.get(&process.id) {
            Some(log) if process.is_sender() || process.disk.is_some() => {
                let mut sender =
                    Sender::read(log, run.origin, run.build_studio_streams(process.id))
                        .map_err(CheckError::in_log(process.id))?;
                if process.disk.is_some() {
                    sender.separate_stored_questions(process.find_first_use_time());
                }
                sender.add_page_turns(&process.page_turns);
                sender.add_uploads(&process.uploads);
                Ok::<_, CheckError>(sender)
            }
            _ => Ok(Sender::default()),
        };
        let senders: Vec<_> = run
            .processes
            .par_iter()
            .map(read_sender)
            .collect::<Result<_, _>>()?;
        // In this order, a guess about one process is never taken for a command of its user.
        for (index, sender) in senders.iter().enumerate().rev() {
            implied::add_stored_commands(&mut run, index, sender);
        }
        let [reported_grants, duplicate_grants] = resumption::list_reported_grants(&run, &senders);
        resumption::add_resumed_calls(&mut run, &reported_grants);
        for (process, sender) in run.processes.iter_mut().zip(&senders) {
            implied::add_implied_commands(process, sender);
        }
        resumption::add_resumed_commands(&mut run, &senders, &reported_grants);
        let holders = (reported_grants.iter())
            .map(|report| (report.id, report.holder))
            .collect();
        let channel = Channel::read(
            &evidence.bus_log,
            evidence.network_key.parse()?,
            &run,
            &holders,
        )
        .map_err(CheckError::in_log("the bus"))?;
        let on_air_times = channel
            .grant_traffic
            .values()
            .flat_map(|traffic| traffic.transmitting.iter())
            .collect();
        let has_long_fade = (channel.links.values())
            .flat_map(|link| [&link.downlink_fades, &link.uplink_fades])
            .any(|fades| select_long_outages(fades).get_duration() > 0);
        let mut truth = Self {
            has_long_fade,
            run,
            channel,
            senders,
            on_air_times,
            duplicate_grants,
            ..Self::default()
        };
        for report in reported_grants {
            truth.add_grant(report.id, report.holder, report.span);
        }
        truth.elect_holders();
        truth.add_collision_outages();
        truth.add_expected_states();
        truth.seminars = Seminars::new(&truth);
        truth.showings = values::list_showings(&truth);
        truth.entries = Entries::new(&truth);
        truth.values = values::list_histories(&truth);
        Ok(truth)
    }

    pub fn get_link(&self, station: StationIndex) -> &Link {
        self.channel
            .links
            .get(&station)
            .unwrap_or(&self.unimpaired_link)
    }

    /// Returns the entry of the last process that held `id`.
    pub fn find_grant(&self, id: GrantId) -> Option<GrantIndex> {
        self.find_grants(id).next_back()
    }

    pub fn get_holder(&self, grant: &Grant) -> &Process {
        &self.run.processes[grant.holder]
    }

    /// Names a grant and its holder, for a violation message.
    pub fn describe_grant(&self, grant: &Grant) -> String {
        format!("{} (grant {})", self.get_holder(grant).id, grant.id)
    }

    pub fn iter_role_grants(&self, role: Role) -> impl Iterator<Item = &RoleGrant> {
        self.role_grants
            .iter()
            .filter(move |role_grant| role_grant.role == role)
    }

    /// Returns the time for which `presenter` had the role and its process ran.
    pub fn find_presenting_span(&self, presenter: &RoleGrant) -> Span {
        let holder = self.get_holder(&self.grants[presenter.grant]);
        intersect_spans(&presenter.period.span, &holder.lifetime)
    }

    /// Returns when a user, and not a shutdown, gave up `role_grant`.
    pub fn find_user_release_time(&self, role_grant: &RoleGrant) -> Option<Micros> {
        let holder = self.get_holder(&self.grants[role_grant.grant]);
        (role_grant.period.release_time).filter(|&time| Some(time) != holder.shutdown_time)
    }

    /// Returns the instants at which `role` is not free.
    pub fn find_occupied_times(&self, role: Role) -> TimeSet {
        self.iter_role_grants(role)
            .flat_map(|role_grant| role_grant.leases.iter())
            .collect()
    }

    /// Returns the instants at which the process `index` holds a slot.
    pub fn find_holding_times(&self, index: ProcessIndex) -> TimeSet {
        self.grants
            .iter()
            .filter(|grant| grant.holder == index)
            .map(|grant| grant.held.clone())
            .collect()
    }

    /// Returns the outages of `grant` and of its sender's downlink.
    pub fn find_sender_outages(&self, grant: &Grant) -> TimeSet {
        &grant.outages
            | &self
                .get_link(self.get_holder(grant).id.station)
                .downlink_outages
    }

    /// Returns the instants at which `process` is paused, cut or under `set_loss`.
    pub fn find_scripted_faults(&self, process: &Process) -> TimeSet {
        let link = self.get_link(process.id.station);
        &(&link.cuts | &link.loss_overrides) | &process.pauses
    }

    fn add_grant(&mut self, id: GrantId, holder: ProcessIndex, reported: Span) {
        let (process, slot) = (&self.run.processes[holder], Role::Slot(id.slot));
        let slot_period = GrantPeriod::new(slot, reported, process);
        let held = slot_period.span.clone();
        let sources = MediaKind::ALL
            .map(|kind| Source::new(id, kind, &held, process, &mut self.senders[holder]));
        let mut traffic = self.channel.grant_traffic[&id].clone();
        traffic
            .file_packets
            .retain(|&(time, ..)| self.run.find_process(process.id.station, time) == Some(holder));
        let link = self.get_link(process.id.station);
        // A relay logs the outages of every station, but the lost packets of its own stations only.
        if self.run.is_remote(process) {
            traffic.echoes = &traffic.echoes - &(&link.downlink_fades | &link.downlink_cuts);
        }
        let previous = self.grants.last().filter(|previous| previous.id == id);
        let mut grant = Grant::new(
            (id, holder),
            (previous, held),
            traffic,
            sources,
            (process, link),
            self.run.info.slot_rate_kbps,
        );
        grant.sources[MediaKind::Video as usize].saturated = grant.find_saturated_times();
        let presenting = self.senders[holder]
            .presenting_grant
            .select_times(&grant.held, |&grant| grant == Some(id));
        let presenter_periods = presenting.iter().map(|span| {
            (
                Role::Presenter,
                GrantPeriod::new(Role::Presenter, span, process),
            )
        });
        for (role, period) in [(slot, slot_period)].into_iter().chain(presenter_periods) {
            self.role_grants
                .push(RoleGrant::new(role, self.grants.len(), &grant, period));
        }
        self.grants.push(grant);
    }

    /// Finds the holder of each slot, and then the presenter among them.
    fn elect_holders(&mut self) {
        let mut slot_leases = vec![TimeSet::default(); self.grants.len()];
        for slot in Slot::ALL.map(Role::Slot) {
            election::elect_holders(slot, &mut self.role_grants, &self.grants);
            let occupied = self.find_occupied_times(slot);
            for winner in self.role_grants.iter().filter(|other| other.role == slot) {
                let grant = &mut self.grants[winner.grant];
                let superseded = &occupied.clip(&grant.held) - &winner.leases;
                for source in &mut grant.sources {
                    source.active = &source.active - &superseded;
                }
                slot_leases[winner.grant] = winner.leases.clone();
            }
        }
        for winner in &mut self.role_grants {
            if winner.role == Role::Presenter {
                winner.eligible = &winner.eligible & &slot_leases[winner.grant];
            }
        }
        election::elect_holders(Role::Presenter, &mut self.role_grants, &self.grants);
    }

    fn add_collision_outages(&mut self) {
        let no_echo_transmissions = Vec::from_iter(self.grants.iter().map(|grant| {
            let link = self.get_link(self.get_holder(grant).id.station);
            let times = &grant.traffic.find_burst_times() & &link.downlink_outages;
            let times = times.offset_bounds(-COLLISION_MARGIN, COLLISION_MARGIN);
            (grant.id.slot, grant.held.start, times)
        }));
        for grant in &mut self.grants {
            let interference = no_echo_transmissions
                .iter()
                .filter(|(slot, win_time, _)| {
                    *slot == grant.id.slot && *win_time < grant.held.start
                })
                .flat_map(|(_, _, times)| times.find_overlapping(&grant.held))
                .collect();
            grant.add_collision_outages(&interference);
        }
    }

    fn add_expected_states(&mut self) {
        let states = self.role_grants.iter().map(|role_grant| {
            let grant = &self.grants[role_grant.grant];
            let (process, sender) = (self.get_holder(grant), &self.senders[grant.holder]);
            ExpectedState::new(role_grant, grant, process, sender)
        });
        self.expected_states = states.collect();
    }
}
