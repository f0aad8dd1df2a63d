//! The rate at which a file reaches the slowest of 150 stations in `rain`, in virtual time: with
//! FLUTE, and with an ideal code in several layouts. See the README.

use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use flute::core::{Oti, UDPEndpoint};
use flute::receiver::Receiver;
use flute::receiver::writer::ObjectWriterBufferBuilder;
use flute::sender::{Config, ObjectDesc, Sender, TransferConfig};
use lectern_bus::model::{Broadcast, Channel};
use lectern_trace::scenario::{ChannelSettings, GeneratedFile};
use lectern_trace::{Micros, SECOND};
use lectern_types::Slot;
use lectern_types::limits::IP_UDP_HEADER_BYTES;
use rayon::prelude::*;

const STATION_COUNT: usize = 150;
/// When Lectern wins a slot of a silent channel, so that both meet the same fades.
const START_TIME: Micros = 5_556_000;
const SYMBOL_BYTES: u16 = 1344;
/// Lectern's packet, and the 14 bytes that its announcements, state and descriptors add to each.
const LECTERN_PACKET_BYTES: usize = SYMBOL_BYTES as usize + 55 + 14;
const FLUTE_SYMBOL_BYTES: u16 = 1400;

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "1,2,3")]
    seeds: Vec<u64>,
    #[arg(long, default_value_t = 30_000_000)]
    bytes: u64,
    /// Compare layouts only. FLUTE keeps the whole transfer in memory
    #[arg(long)]
    layouts: bool,
}

/// How the packets of an ideal code are spread over its blocks.
#[derive(Clone, Copy, Debug)]
struct Layout {
    max_block_symbol_count: u64,
    /// The number of consecutive packets of one block.
    run_length: u64,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let print_rates = |name: &str, measure_time: &(dyn Fn(u64) -> Result<Micros> + Sync)| {
        let times: Vec<_> = (arguments.seeds.par_iter())
            .map(|&seed| measure_time(seed))
            .collect::<Result<_>>()?;
        let rates = (times.iter()).map(|time| 8000 * arguments.bytes / (time - START_TIME) as u64);
        println!("{name}: {:?} kbit/s", Vec::from_iter(rates));
        anyhow::Ok(())
    };
    let block_sizes = [u64::MAX, 16_384, 8192, 4096, 1024, 256].map(|count| (count, 1));
    for (max_block_symbol_count, run_length) in
        block_sizes.into_iter().chain([(8192, 64), (8192, 1024)])
    {
        let layout = Layout {
            max_block_symbol_count,
            run_length,
        };
        print_rates(&format!("{layout:?}"), &|seed| {
            Ok(measure_layout(seed, arguments.bytes, layout))
        })?;
    }
    if !arguments.layouts {
        let file = GeneratedFile {
            bytes: arguments.bytes,
            content: 0,
        };
        let content = Vec::from_iter(file.iter_chunks().flatten());
        let raptorq = Oti::new_raptorq(FLUTE_SYMBOL_BYTES, 8192, 2048, 1, 4)
            .map_err(|error| anyhow!("{error:?}"))?;
        for (name, oti) in [
            ("FLUTE with RaptorQ", raptorq),
            ("FLUTE without FEC, its default", Oti::default()),
        ] {
            let packets = encode_flute(&content, &oti)?;
            print_rates(name, &|seed| measure_flute(seed, &content, &packets))?;
        }
    }
    Ok(())
}

/// Fills slot 0 with packets of the given sizes, and passes the station, the packet's index and the
/// time of each reception to `handle_reception`, until that returns `false`.
fn play_channel(
    seed: u64,
    packet_sizes: impl Iterator<Item = usize>,
    mut handle_reception: impl FnMut(usize, usize, Micros) -> bool,
) {
    let settings = ChannelSettings::default();
    let mut channel = Channel::new(&settings, seed, STATION_COUNT, 0);
    let mut time = START_TIME;
    for (index, byte_count) in packet_sizes.enumerate() {
        while let Some(broadcast) = channel.poll_broadcast(time) {
            for station in 0..STATION_COUNT {
                if let Some(index) = read_index(&broadcast, station)
                    && !handle_reception(station, index, broadcast.time)
                {
                    return;
                }
            }
        }
        let mut packet = index.to_be_bytes().to_vec();
        packet.resize(byte_count, 0);
        channel.send_packet(time, 0, Slot::ALL[0], packet);
        channel.drain_records().for_each(drop);
        let bit_count = 8 * (byte_count + IP_UDP_HEADER_BYTES) as u64;
        time += (1000 * bit_count).div_ceil(settings.slot_rate_kbps.into()) as Micros;
    }
}

fn read_index(broadcast: &Broadcast, station: usize) -> Option<usize> {
    let mut index = None;
    broadcast.deliver_copies(station, |packet| {
        index = packet.first_chunk().copied().map(usize::from_be_bytes);
    });
    index
}

/// Returns when every station has as many symbols of each block as the block has source symbols.
fn measure_layout(seed: u64, size_bytes: u64, layout: Layout) -> Micros {
    let symbol_count = size_bytes.div_ceil(SYMBOL_BYTES.into());
    let block_count = symbol_count.div_ceil(layout.max_block_symbol_count);
    let block_symbol_count = symbol_count.div_ceil(block_count);
    let mut missing_counts = vec![[block_symbol_count; STATION_COUNT]; block_count as usize];
    let mut total_missing_count = block_symbol_count * block_count * STATION_COUNT as u64;
    let mut end_time = 0;
    let packet_sizes = std::iter::repeat(LECTERN_PACKET_BYTES);
    play_channel(seed, packet_sizes, |station, index, time| {
        let block_index = index as u64 / layout.run_length % block_count;
        if let count @ 1.. = &mut missing_counts[block_index as usize][station] {
            *count -= 1;
            total_missing_count -= 1;
        }
        end_time = time;
        total_missing_count > 0
    });
    end_time
}

fn get_endpoint() -> UDPEndpoint {
    UDPEndpoint::new(None, "192.0.2.1".into(), 3400)
}

fn to_system_time(time: Micros) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros((1_800_000_000 * SECOND + time) as u64)
}

/// Returns one pass with all blocks interleaved, and with the file table once a second.
fn encode_flute(content: &[u8], oti: &Oti) -> Result<Vec<Vec<u8>>> {
    let config = Config {
        interleave_blocks: u8::MAX,
        ..Config::default()
    };
    let mut sender = Sender::new(get_endpoint(), 1, &Oti::default(), &config);
    let transfer = TransferConfig {
        oti: Some(oti.clone()),
        ..TransferConfig::default()
    };
    let url = "file:///file.bin".parse()?;
    ObjectDesc::create_from_buffer(
        content.into(),
        "application/octet-stream",
        &url,
        true,
        transfer,
    )
    .and_then(|object| sender.add_object(0, object))
    .and_then(|_| sender.publish(to_system_time(0)))
    .map_err(|error| anyhow!("{error:?}"))?;
    const PACKET_INTERVAL: Micros = 2350;
    let times = (0..).map(|index| to_system_time(index * PACKET_INTERVAL));
    let packets = times.map_while(|time| sender.read(time));
    // The flag that closes the object would make a receiver drop what it has before the next pass.
    Ok(Vec::from_iter(packets.map(|mut packet| {
        packet[1] &= !1;
        packet
    })))
}

/// Repeats `packets`, and returns when the last station's FLUTE receiver has output `content`.
fn measure_flute(seed: u64, content: &[u8], packets: &[Vec<u8>]) -> Result<Micros> {
    const PASS_COUNT: usize = 10;
    // The runs of consecutive packets that each station receives, and each packet's delivery time.
    let mut receptions = vec![Vec::<Range<usize>>::new(); STATION_COUNT];
    let mut times = vec![0; PASS_COUNT * packets.len()];
    let packet_sizes = packets.iter().map(Vec::len).cycle().take(times.len());
    play_channel(seed, packet_sizes, |station, index, time| {
        times[index] = time;
        match receptions[station].last_mut() {
            Some(run) if run.end == index => run.end += 1,
            _ => receptions[station].push(index..index + 1),
        }
        true
    });
    let receive_file = |runs: Vec<Range<usize>>| {
        let writer = Rc::new(ObjectWriterBufferBuilder::new(true));
        let config = flute::receiver::Config {
            object_max_cache_size: Some(usize::MAX),
            ..Default::default()
        };
        let mut receiver = Receiver::new(&get_endpoint(), 1, writer.clone(), Some(config));
        for index in runs.into_iter().flatten() {
            (receiver.push_data(
                &packets[index % packets.len()],
                to_system_time(times[index]),
            ))
            .map_err(|error| anyhow!("{error:?}"))?;
            let objects = writer.objects.borrow();
            if let Some(object) = objects.iter().find(|object| object.borrow().complete) {
                ensure!(
                    object.borrow().data == content,
                    "FLUTE output a damaged file"
                );
                return Ok(times[index]);
            }
        }
        Err(anyhow!(
            "a station lacks the file after {PASS_COUNT} passes"
        ))
    };
    let end_times: Vec<_> = receptions
        .into_par_iter()
        .map(receive_file)
        .collect::<Result<_>>()?;
    end_times.into_iter().max().context("there is no station")
}
