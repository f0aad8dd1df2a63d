//! The framing of Opus packets (RFC 6716, section 3).

/// The duration in 48 kHz ticks of the shortest frame. Every duration is a multiple of it.
pub(crate) const MIN_FRAME_TICKS: u32 = 120;
const MAX_PACKET_TICKS: u32 = 5760;
const MAX_FRAME_BYTES: usize = 1275;

/// Returns the duration of `packet` in 48 kHz ticks, or `None` if it breaks a rule of section 3.4.
pub fn read_opus_duration(packet: &[u8]) -> Option<u32> {
    let (&table_of_contents, mut body) = packet.split_first()?;
    let configuration = usize::from(table_of_contents >> 3);
    let frame_ticks = match configuration {
        0..12 => [480, 960, 1920, 2880][configuration % 4],
        12..16 => [480, 960][configuration % 2],
        _ => MIN_FRAME_TICKS << (configuration % 4),
    };
    let (frame_count, has_lengths) = match table_of_contents & 3 {
        0 => (1, false),
        1 => (2, false),
        2 => (2, true),
        _ => {
            let flags = *body.split_off_first()?;
            if flags & 0x40 != 0 {
                body = remove_padding(body)?;
            }
            (flags & 0x3f, flags & 0x80 != 0)
        }
    };
    // The frames without an explicit length share the remaining bytes equally.
    let explicit_count = frame_count.checked_sub(1)? * u8::from(has_lengths);
    let explicit_bytes: usize = (0..explicit_count)
        .map(|_| read_frame_length(&mut body))
        .sum::<Option<_>>()?;
    let shared_bytes = body.len().checked_sub(explicit_bytes)?;
    let shared_count = usize::from(frame_count - explicit_count);
    let ticks = frame_ticks * u32::from(frame_count);
    let is_valid = shared_bytes.is_multiple_of(shared_count)
        && shared_bytes / shared_count <= MAX_FRAME_BYTES
        && ticks <= MAX_PACKET_TICKS;
    is_valid.then_some(ticks)
}

fn remove_padding(mut body: &[u8]) -> Option<&[u8]> {
    loop {
        let length = *body.split_off_first()?;
        body = &body[..body.len().checked_sub(length.min(254).into())?];
        if length < 255 {
            return Some(body);
        }
    }
}

fn read_frame_length(body: &mut &[u8]) -> Option<usize> {
    match usize::from(*body.split_off_first()?) {
        length @ ..252 => Some(length),
        length => Some(length + 4 * usize::from(*body.split_off_first()?)),
    }
}
