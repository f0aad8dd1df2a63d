//! What really happened in a run. It is indexed once, and every station is then judged against it.

mod activity;
mod channel;
mod grant;
mod link;
mod run;
mod sender;
mod source;
mod state;
mod tenure;

use std::collections::BTreeMap;

use lectern_trace::{Evidence, StationIndex};
use lectern_types::{GrantId, MediaKind};
use rayon::prelude::*;

pub use self::activity::Activity;
pub use self::channel::{Channel, ControlPacket};
pub use self::grant::{Grant, GrantIndex};
pub use self::link::Link;
pub use self::run::{Process, ProcessIndex, Run, Usage};
pub use self::sender::Sender;
pub use self::source::{Frame, Source};
pub use self::state::{ExpectedState, StateItem};
pub use self::tenure::{Holding, Role, Tenure};
use crate::CheckError;
use crate::time_set::{ALL_TIME, Span, TimeSet};

/// The runner's, the bus's and the senders' records of a run.
#[derive(Debug, Default)]
pub struct Truth {
    pub run: Run,
    pub channel: Channel,
    /// The records of each process, by [`ProcessIndex`]. Those of a receive-only process are empty.
    pub senders: Vec<Sender>,
    /// The grants, sorted by ID.
    pub grants: Vec<Grant>,
    pub tenures: Vec<Tenure>,
    /// The soft state of each tenure, in the order of `tenures`.
    pub expected_states: Vec<ExpectedState>,
    /// The instants at which any holder was transmitting.
    pub channel_activity: TimeSet,
    unimpaired_link: Link,
}

impl Truth {
    pub fn read(evidence: &Evidence) -> Result<Self, CheckError> {
        let run = Run::read(&evidence.runner_log)?;
        let asker_grants = channel::read_asker_grants(&evidence.bus_log, &run)
            .map_err(CheckError::in_log("the bus"))?;
        let read_sender = |(index, process): (ProcessIndex, &Process)| match evidence
            .station_logs
            .get(&process.id)
        {
            Some(log) if process.is_sender() => {
                let grants = asker_grants.get(&index).cloned().unwrap_or_default();
                Sender::read(log, run.origin, grants).map_err(CheckError::in_log(process.id))
            }
            _ => Ok(Sender::default()),
        };
        let senders: Vec<_> = run
            .processes
            .par_iter()
            .enumerate()
            .map(read_sender)
            .collect::<Result<_, _>>()?;
        let reported_grants = list_reported_grants(&senders);
        let holders = reported_grants
            .iter()
            .map(|(&id, &(holder, _))| (id, holder))
            .collect();
        let channel = Channel::read(
            &evidence.bus_log,
            evidence.network_key.parse()?,
            &run,
            &holders,
        )
        .map_err(CheckError::in_log("the bus"))?;
        let channel_activity = channel
            .activities
            .values()
            .flat_map(|activity| activity.transmitting.iter())
            .collect();
        let mut truth = Self {
            run,
            channel,
            senders,
            channel_activity,
            ..Self::default()
        };
        for (id, (holder, reported)) in reported_grants {
            truth.add_grant(id, holder, reported);
        }
        Ok(truth)
    }

    pub fn get_link(&self, station: StationIndex) -> &Link {
        self.channel
            .links
            .get(&station)
            .unwrap_or(&self.unimpaired_link)
    }

    pub fn find_grant(&self, id: GrantId) -> Option<GrantIndex> {
        self.grants.binary_search_by_key(&id, |grant| grant.id).ok()
    }

    pub fn get_holder(&self, grant: &Grant) -> &Process {
        &self.run.processes[grant.holder]
    }

    /// Names a grant and its holder, for a violation message.
    pub fn describe_grant(&self, grant: &Grant) -> String {
        format!("{} (grant {})", self.get_holder(grant).id, grant.id)
    }

    pub fn iter_tenures(&self, role: Role) -> impl Iterator<Item = &Tenure> {
        self.tenures
            .iter()
            .filter(move |tenure| tenure.role == role)
    }

    /// Returns the instants at which `role` is not free.
    pub fn find_occupied_times(&self, role: Role) -> TimeSet {
        self.iter_tenures(role)
            .flat_map(|tenure| tenure.occupied.iter())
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

    /// Returns the instants at which `process` is paused, cut or under `set_loss`.
    pub fn find_scripted_faults(&self, process: &Process) -> TimeSet {
        let link = self.get_link(process.id.station);
        &(&link.cuts | &link.loss_overrides) | &process.pauses
    }

    fn add_grant(&mut self, id: GrantId, holder: ProcessIndex, reported: Span) {
        let process = &self.run.processes[holder];
        let slot_holding = Holding::new(Role::Slot(id.slot), reported, process);
        let held = slot_holding.span.clone();
        let sources = MediaKind::ALL
            .map(|kind| Source::new(id, kind, &held, process, &mut self.senders[holder]));
        let activity = self.channel.activities.remove(&id).unwrap_or_default();
        let mut grant = Grant {
            id,
            holder,
            held,
            activity,
            sources,
            outages: TimeSet::default(),
        };
        let (sender, link) = (&self.senders[holder], self.get_link(process.id.station));
        grant.outages = grant.find_outages(
            process,
            sender,
            link,
            &self.channel_activity,
            self.run.info.channel_delay,
        );

        let presenting = sender
            .presenting_grant
            .select_times(&grant.held, |&grant| grant == Some(id));
        let presenter_holdings = presenting.iter().map(|span| {
            (
                Role::Presenter,
                Holding::new(Role::Presenter, span, process),
            )
        });
        for (role, holding) in [(Role::Slot(id.slot), slot_holding)]
            .into_iter()
            .chain(presenter_holdings)
        {
            let tenure = Tenure::new(role, self.grants.len(), &grant, holding);
            self.expected_states
                .push(ExpectedState::new(&tenure, &grant, process, sender));
            self.tenures.push(tenure);
        }
        self.grants.push(grant);
    }
}

/// Returns the process that reported each grant, and the time from its first report to its last.
fn list_reported_grants(senders: &[Sender]) -> BTreeMap<GrantId, (ProcessIndex, Span)> {
    let mut grants = BTreeMap::new();
    for (index, sender) in senders.iter().enumerate() {
        for (span, status) in sender.floor_status.iter_segments(&ALL_TIME) {
            if let Some(id) = status.grant() {
                let (holder, reported) = grants.entry(id).or_insert((index, span.clone()));
                if *holder == index {
                    reported.end = span.end;
                }
            }
        }
    }
    grants
}
