//! When a question or a withdrawal can reach the presenter: in its asker's own slot, or from a time slot on.

use lectern_trace::{MAX_WHOLE_PACKET_BYTES, MILLISECOND, Micros};
use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_types::{QuestionId, Slot};

use crate::terms::find_agreement_exemptions;
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::truth::{Grant, ProcessIndex, Role, RoleGrant, ShortGrantPacket, Truth};

/// The time beyond the channel delay within which a presenter has shown a submission.
const DELIVERY_MARGIN: Micros = 150 * MILLISECOND;

/// A submission whose questions take no more than this is short enough for the log, with its headers.
const MAX_LOGGED_LIST_BYTES: usize = MAX_WHOLE_PACKET_BYTES - 60;
/// The ID of a question and the lengths of its two strings.
const QUESTION_OVERHEAD_BYTES: usize = 12;

/// A process that has won a slot in which it submits to one presenter.
pub struct Asker<'a> {
    pub index: ProcessIndex,
    /// Its grant as a speaker. A short grant has none.
    pub grant: Option<&'a Grant>,
    /// The instants at which its submissions count as possible.
    pub leases: TimeSet,
    /// Its outages as a requester, and those of the presenter's downlink.
    pub outages: TimeSet,
}

impl<'a> Asker<'a> {
    /// Returns the speaker that holds the slot of `role_grant`.
    pub fn from_grant(truth: &'a Truth, role_grant: &RoleGrant, presenter: &RoleGrant) -> Self {
        let grant = &truth.grants[role_grant.grant];
        Self {
            index: grant.holder,
            grant: Some(grant),
            leases: role_grant.leases.clone(),
            outages: find_outages(truth, grant.holder, presenter),
        }
    }

    /// Returns the process `index` from each of its time slots in `window` that carried the question `id`.
    ///
    /// A time slot that reached the presenter counts for as long as the queue has room. The presenter must
    /// repeat a lost one, unless speakers hold every slot first or an outage restarts the timer.
    pub fn from_time_slots(
        truth: &Truth,
        index: ProcessIndex,
        id: QuestionId,
        window: &Span,
        presenter: &RoleGrant,
    ) -> Option<Self> {
        let packets = &truth.channel.traffic.get(&Some(index))?.short_grant_packets;
        let submissions = Vec::from_iter(packets.iter().filter(|packet| {
            window.contains(&packet.send_time)
                && presenter.leases.contains(packet.send_time)
                && has_question(truth, index, packet, id)
        }));
        submissions.first()?;
        let presenter_grant = &truth.grants[presenter.grant];
        let vacancies = truth.senders[presenter_grant.holder]
            .questions
            .select_times(window, |queue| {
                queue.len() < MAX_QUESTION_COUNT || queue.iter().any(|listed| listed.0 == id)
            });
        let outages = find_outages(truth, index, presenter);
        let restarts = find_agreement_exemptions(&(&outages | &presenter_grant.outages));
        let open_times = &presenter.leases & &vacancies;
        let full_times = Slot::ALL
            .into_iter()
            .fold(open_times.clone(), |times, slot| {
                &times & &truth.find_occupied_times(Role::Slot(slot))
            });
        let repeat_times = &(&open_times - &restarts) - &full_times;
        let presenter_process = truth.get_holder(presenter_grant);
        let delay = truth.run.info.channel_delay + DELIVERY_MARGIN;
        let leases = submissions.into_iter().filter_map(|submission| {
            // A long pause overflows the socket, and a packet without a logged body may lack the question.
            let is_received = submission.is_delivered_to(presenter_process.id.station)
                && submission.body.is_some()
                && !presenter_process
                    .pauses
                    .overlaps(&(submission.send_time..submission.send_time + delay));
            let times = if is_received {
                &open_times
            } else {
                &repeat_times
            };
            let span = times.find_span(submission.send_time)?;
            Some(submission.send_time..span.end + delay)
        });
        Some(Self {
            index,
            grant: None,
            leases: leases.collect(),
            outages,
        })
    }
}

/// A submission that is too long for the log counts for the oldest own question that the queue lacks,
/// unless all of those together are too short for it, so that it returns other stations' questions.
fn has_question(
    truth: &Truth,
    index: ProcessIndex,
    packet: &ShortGrantPacket,
    id: QuestionId,
) -> bool {
    let Some(body) = &packet.body else {
        let sender = &truth.senders[index];
        let queue = sender.questions.get_value(packet.send_time);
        let own_questions = sender.open_own_questions.get_value(packet.send_time).iter();
        let mut pending = own_questions.filter(|own| !queue.contains(own));
        let overhead_bytes = QUESTION_OVERHEAD_BYTES + truth.run.processes[index].name.len();
        let sizes = pending
            .clone()
            .map(|own| overhead_bytes + own.1.byte_count as usize);
        return sizes.sum::<usize>() > MAX_LOGGED_LIST_BYTES
            && pending.next().is_some_and(|own| own.0 == id);
    };
    packet.is_submission && body.windows(8).any(|bytes| bytes == id.0.to_be_bytes())
}

fn find_outages(truth: &Truth, index: ProcessIndex, presenter: &RoleGrant) -> TimeSet {
    let process = &truth.run.processes[index];
    let link = truth.get_link(process.id.station);
    let presenter_station = truth.get_holder(&truth.grants[presenter.grant]).id.station;
    TimeSet::from_iter([
        &link.uplink_outages | &link.downlink_outages,
        &process.pauses | &(process.lifetime.end..FOREVER).into(),
        truth.get_link(presenter_station).downlink_outages.clone(),
    ])
}
