//! Finds the tracks of a transport stream in its program association and program map tables.
//!
//! Tables are read by content. A restarted encoder sends new ones with the old version number.

use mpeg2ts_reader::descriptor::{Descriptor, DescriptorError};
use mpeg2ts_reader::packet::{Packet as TsPacket, Pid};
use mpeg2ts_reader::psi::pat::{PatSection, ProgramDescriptor};
use mpeg2ts_reader::psi::pmt::PmtSection;
use mpeg2ts_reader::psi::{
    BufferSectionSyntaxParser, CrcCheckWholeSectionSyntaxPayloadParser, SectionCommonHeader,
    SectionPacketConsumer, SectionSyntaxSectionProcessor, TableSyntaxHeader,
    WholeSectionSyntaxPayloadParser,
};

use crate::track::Track;

pub(super) const ASSOCIATION_TABLE_ID: u8 = 0;
pub(super) const MAP_TABLE_ID: u8 = 2;
const CRC_BYTES: usize = 4;

/// One stream of a program map table.
#[derive(Clone, PartialEq)]
pub(super) struct StreamEntry {
    pub track: Track,
    pub pid: Pid,
    pub stream_type: u8,
    pub descriptors: Vec<u8>,
    pub program_descriptors: Vec<u8>,
}

#[derive(Default)]
pub(super) struct ProgramTables {
    association_reader: SectionReader,
    programs: Vec<Program>,
    /// Whether a map has arrived twice, after which a missing one is no longer awaited.
    has_repeated_map: bool,
}

struct Program {
    number: u16,
    map_pid: Pid,
    map_reader: SectionReader,
    /// `None` until the program's map has arrived.
    streams: Option<Vec<StreamEntry>>,
}

impl ProgramTables {
    /// Returns whether `packet` completed a program's map.
    pub fn read_packet(&mut self, packet: &TsPacket) -> bool {
        if packet.pid() == Pid::PAT {
            if let Some((_, body)) = self
                .association_reader
                .read_section(packet, ASSOCIATION_TABLE_ID)
            {
                self.set_programs(&body);
            }
            return false;
        }
        // Several programs may have their maps on one PID.
        let mut has_new_map = false;
        for program in &mut self.programs {
            if program.map_pid == packet.pid()
                && let Some((number, body)) = program.map_reader.read_section(packet, MAP_TABLE_ID)
                && number == program.number
                && let Ok(map) = PmtSection::from_bytes(&body)
            {
                self.has_repeated_map |= program.streams.replace(list_streams(&map)).is_some();
                has_new_map = true;
            }
        }
        has_new_map
    }

    /// Returns the streams of each program, up to the first whose map is still awaited.
    fn iter_maps(&self) -> impl Iterator<Item = &Vec<StreamEntry>> {
        let maps = self.programs.iter().map(|program| &program.streams);
        maps.take_while(|map| map.is_some() || self.has_repeated_map)
            .flatten()
    }

    pub fn has_map(&self) -> bool {
        self.iter_maps().next().is_some()
    }

    pub fn find_stream(&self, track: Track) -> Option<&StreamEntry> {
        let mut streams = self.iter_maps().flatten();
        streams.find(|stream| stream.track == track)
    }

    fn set_programs(&mut self, body: &[u8]) {
        let table = PatSection::new(body);
        let entries = Vec::from_iter(table.programs().filter_map(|entry| match entry {
            ProgramDescriptor::Program {
                program_number,
                pid,
            } => Some((program_number, pid)),
            ProgramDescriptor::Network { .. } => None,
        }));
        let programs = self.programs.iter();
        let old_entries = programs.map(|program| (program.number, program.map_pid));
        if old_entries.ne(entries.iter().copied()) {
            let create_program = |(number, map_pid)| Program {
                number,
                map_pid,
                map_reader: SectionReader::default(),
                streams: None,
            };
            self.programs = entries.into_iter().map(create_program).collect();
            self.has_repeated_map = false;
        }
    }
}

fn list_streams(map: &PmtSection) -> Vec<StreamEntry> {
    let program_descriptors = list_descriptors(map.descriptors()).concat();
    let entries = map.streams().filter_map(|stream| {
        let descriptors = list_descriptors(stream.descriptors());
        let stream_type = stream.stream_type().into();
        Some(StreamEntry {
            track: classify_stream(stream_type, &descriptors)?,
            pid: stream.elementary_pid(),
            stream_type,
            descriptors: descriptors.concat(),
            program_descriptors: program_descriptors.clone(),
        })
    });
    entries.collect()
}

/// Returns `None` for subtitles and data.
fn classify_stream(stream_type: u8, descriptors: &[&[u8]]) -> Option<Track> {
    const REGISTRATION_TAG: u8 = 0x05;
    match stream_type {
        // MPEG-1, -2 and -4, H.264, JPEG 2000, H.265, H.266, AVS, Dirac, AVS2, AVS3 and VC-1
        0x01 | 0x02 | 0x10 | 0x1b | 0x21 | 0x24 | 0x33 | 0x42 | 0xd1 | 0xd2 | 0xd4 | 0xea => {
            Some(Track::Picture)
        }
        // MPEG audio, AAC, and the PCM, Dolby and DTS types of ATSC and Blu-ray
        0x03 | 0x04 | 0x0f | 0x11 | 0x1c | 0x80..=0x85 | 0x87 | 0x8a => Some(Track::Sound),
        _ => descriptors.iter().find_map(|descriptor| match descriptor {
            // DVB's AC-3, E-AC-3 and DTS descriptors
            [0x6a | 0x7a | 0x7b, ..] => Some(Track::Sound),
            [REGISTRATION_TAG, _, identifier @ ..] => match identifier.first_chunk()? {
                b"AC-3" | b"EAC3" | b"BSSD" | b"Opus" | [b'D', b'T', b'S', _] => Some(Track::Sound),
                b"AV01" | b"HEVC" | b"VC-1" | b"VVC " | b"drac" => Some(Track::Picture),
                _ => None,
            },
            _ => None,
        }),
    }
}

/// A descriptor's tag, length and payload.
struct RawDescriptor<'a>(&'a [u8]);

impl<'a> Descriptor<'a> for RawDescriptor<'a> {
    fn from_bytes(bytes: &'a [u8]) -> Result<Self, DescriptorError> {
        Ok(Self(bytes))
    }
}

fn list_descriptors<'a>(
    descriptors: impl Iterator<Item = Result<RawDescriptor<'a>, DescriptorError>>,
) -> Vec<&'a [u8]> {
    descriptors
        .map_while(|descriptor| Some(descriptor.ok()?.0))
        .collect()
}

type CheckedSections =
    BufferSectionSyntaxParser<CrcCheckWholeSectionSyntaxPayloadParser<SectionCollector>>;

/// Reassembles the sections of one PID and checks their CRC.
struct SectionReader(SectionPacketConsumer<SectionSyntaxSectionProcessor<CheckedSections>>);

impl Default for SectionReader {
    fn default() -> Self {
        let checker = CrcCheckWholeSectionSyntaxPayloadParser::new(SectionCollector);
        let processor = SectionSyntaxSectionProcessor::new(BufferSectionSyntaxParser::new(checker));
        Self(SectionPacketConsumer::new(processor))
    }
}

impl SectionReader {
    /// Returns the ID extension and the body of the section of `table_id` that `packet` completes.
    fn read_section(&mut self, packet: &TsPacket, table_id: u8) -> Option<(u16, Vec<u8>)> {
        let mut section = None;
        self.0.consume(&mut section, packet);
        section.and_then(|(id, extension, body)| (id == table_id).then_some((extension, body)))
    }
}

struct SectionCollector;

impl WholeSectionSyntaxPayloadParser for SectionCollector {
    /// The table ID, its extension and the body of a section.
    type Context = Option<(u8, u16, Vec<u8>)>;

    fn section<'a>(
        &mut self,
        section: &mut Self::Context,
        header: &SectionCommonHeader,
        syntax_header: &TableSyntaxHeader<'a>,
        bytes: &'a [u8],
    ) {
        let body_range =
            SectionCommonHeader::SIZE + TableSyntaxHeader::SIZE..bytes.len() - CRC_BYTES;
        if syntax_header.section_number() == 0 {
            *section = Some((
                header.table_id,
                syntax_header.id(),
                bytes[body_range].to_vec(),
            ));
        }
    }
}
