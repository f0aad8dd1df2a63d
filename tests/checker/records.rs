//! Evidence as editable records.

use std::collections::BTreeMap;
use std::ops::Range;

use lectern_check::{Report, check_evidence};
use lectern_trace::scenario::Scenario;
use lectern_trace::*;
use lectern_types::{FloorView, MediaKind};

/// The logs of a run in which no station restarts.
#[derive(Clone, Default)]
pub struct Records {
    pub network_key: String,
    pub runner: Vec<RunnerRecord>,
    pub bus: Vec<BusRecord>,
    pub stations: BTreeMap<StationIndex, Vec<StationRecord>>,
    pub observers: BTreeMap<StationIndex, Vec<ObserverRecord>>,
}

pub fn to_micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub fn is_output(record: &StationRecord, kind: MediaKind) -> bool {
    matches!(record.event, StationEvent::Output(output) if output.kind == kind)
}

pub fn read_log<T: LogRecord>(log: &LogSource) -> Vec<T> {
    log.read_records().unwrap().map(Result::unwrap).collect()
}

pub fn write_log<T: LogRecord>(records: &[T]) -> LogSource {
    let mut writer = LogWriter::new(Vec::new());
    records.iter().for_each(|record| writer.append(record));
    LogSource::Memory(writer.finish().unwrap())
}

fn write_station_log(mut records: Vec<StationRecord>) -> LogSource {
    records.sort_by_key(|record| record.time);
    let mut writer = StationLogWriter::new(Vec::new());
    records
        .into_iter()
        .for_each(|record| writer.append(record.time, record.event));
    LogSource::Memory(writer.finish().unwrap())
}

impl Records {
    /// Plays a scenario on the real protocol code, and asserts that the unaltered evidence passes.
    pub fn simulate_control(scenario_text: &str) -> Self {
        let records = Self::simulate_unchecked(scenario_text);
        records.assert_passes();
        records
    }

    pub fn simulate_unchecked(scenario_text: &str) -> Self {
        let scenario = Scenario::parse(scenario_text).unwrap();
        let evidence =
            lectern_sim::simulate_scenario(&scenario, Default::default(), |_| {}).unwrap();
        let stations = evidence.station_logs.iter().map(|(process, log)| {
            (
                process.station,
                StationLogReader::new(log.open().unwrap())
                    .unwrap()
                    .map(Result::unwrap)
                    .collect(),
            )
        });
        Self {
            runner: read_log(&evidence.runner_log),
            bus: read_log(&evidence.bus_log),
            stations: stations.collect(),
            network_key: evidence.network_key,
            observers: BTreeMap::new(),
        }
    }

    pub fn to_evidence(&self) -> Evidence {
        let station_logs = self.stations.iter().map(|(&station, records)| {
            (
                ProcessId {
                    station,
                    generation: 0,
                },
                write_station_log(records.clone()),
            )
        });
        Evidence {
            network_key: self.network_key.clone(),
            bus_log: write_log(&self.bus),
            runner_log: write_log(&self.runner),
            station_logs: station_logs.collect(),
            recordings: Default::default(),
            observer_logs: self
                .observers
                .iter()
                .map(|(&station, records)| (station, write_log(records)))
                .collect(),
        }
    }

    pub fn build_report(&self) -> Report {
        check_evidence(&self.to_evidence()).unwrap()
    }

    #[track_caller]
    pub fn assert_passes(&self) -> Report {
        let report = self.build_report();
        assert!(report.passed, "{report}");
        report
    }

    #[track_caller]
    pub fn assert_violation(&self, check: &str, message_part: &str) {
        let report = self.build_report();
        let is_listed = report
            .violations
            .iter()
            .any(|violation| violation.check == check && violation.message.contains(message_part));
        assert!(
            is_listed && !report.passed,
            "expected a violation of {check} with {message_part:?}:\n{report}"
        );
    }

    pub fn is_violated(&self, check: &str) -> bool {
        self.build_report().get_failed_checks().contains(&check)
    }

    pub fn get_log(&mut self, station: StationIndex) -> &mut Vec<StationRecord> {
        self.stations.entry(station).or_default()
    }

    pub fn add_station_event(&mut self, station: StationIndex, time: Micros, event: StationEvent) {
        self.get_log(station).push(StationRecord { time, event });
    }

    pub fn add_view(&mut self, station: StationIndex, time_s: f64, view: FloorView) {
        self.add_station_event(
            station,
            to_micros(time_s),
            StationEvent::Floor(Box::new(view)),
        );
    }

    pub fn add_runner_event(&mut self, time_s: f64, event: RunnerEvent) {
        self.runner.push(RunnerRecord {
            time: to_micros(time_s),
            event,
        });
    }

    pub fn add_command(&mut self, station: StationIndex, time_s: f64, command: CommandSummary) {
        self.add_runner_event(
            time_s,
            RunnerEvent::Command {
                station,
                command,
                latency: 0,
            },
        );
    }

    pub fn add_impairment(
        &mut self,
        station: StationIndex,
        kind: ImpairmentKind,
        start_s: f64,
        end_s: f64,
    ) {
        self.bus.push(BusRecord::Impairment(Impairment {
            station,
            kind,
            start: to_micros(start_s),
            end: to_micros(end_s),
        }));
    }

    pub fn get_run_info(&mut self) -> &mut RunInfo {
        let mut events = self.runner.iter_mut().map(|record| &mut record.event);
        events
            .find_map(|event| {
                if let RunnerEvent::Start(info) = event {
                    Some(info)
                } else {
                    None
                }
            })
            .unwrap()
    }

    pub fn iter_packets(&mut self) -> impl Iterator<Item = &mut PacketRecord> {
        self.bus.iter_mut().filter_map(|record| {
            if let BusRecord::Packet(packet) = record {
                Some(packet)
            } else {
                None
            }
        })
    }

    /// Makes `station` lose the packets that are delivered during `span_s`.
    pub fn lose_packets(&mut self, station: StationIndex, span_s: Range<f64>) {
        let span = to_micros(span_s.start)..to_micros(span_s.end);
        self.iter_packets()
            .filter(|packet| span.contains(&(packet.send_time + packet.delivery_delay)))
            .for_each(|packet| packet.lost_by.push(station));
    }

    /// Removes the frames of `kind` that `station` output from `start_s` until before `end_s`.
    pub fn remove_outputs(
        &mut self,
        station: StationIndex,
        kind: MediaKind,
        start_s: f64,
        end_s: f64,
    ) {
        let span = to_micros(start_s)..to_micros(end_s);
        self.get_log(station)
            .retain(|record| !(is_output(record, kind) && span.contains(&record.time)));
    }

    /// Returns the first frame of `kind` that `station` output from `time_s` on.
    pub fn find_output(
        &mut self,
        station: StationIndex,
        kind: MediaKind,
        time_s: f64,
    ) -> &mut StationRecord {
        self.get_log(station)
            .iter_mut()
            .find(|record| is_output(record, kind) && record.time >= to_micros(time_s))
            .unwrap()
    }
}
