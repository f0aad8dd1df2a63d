/** @file Runs in the page. Plays one source through Media Source Extensions, which need no secure context. */
{
  const TIMESCALE = 48_000;
  /** Pictures get a short fixed duration, so that the element always waits at the newest one. */
  const PICTURE_DURATION = 800;
  /** Audio plays faster while more than this is buffered. */
  const MAX_AUDIO_BUFFER_S = 0.08;

  const concatenate = (parts) =>
    Uint8Array.from(parts.flatMap((part) => [...(typeof part === "string" ? new TextEncoder().encode(part) : part)]));
  const encodeWords = (...words) => words.flatMap((word) => [24, 16, 8, 0].map((shift) => (word >>> shift) & 255));
  const createBox = (type, ...parts) => {
    const body = concatenate(parts);
    return concatenate([encodeWords(body.length + 8), type, body]);
  };
  const createZeros = (length) => new Uint8Array(length);
  const MATRIX = encodeWords(0x1_0000, 0, 0, 0, 0x1_0000, 0, 0, 0, 0x4000_0000);

  const splitNalUnits = (data) => {
    const starts = [];
    for (let index = data.indexOf(1, 3); index > 0; index = data.indexOf(1, index + 1)) {
      if ((data[index - 1] | data[index - 2] | data[index - 3]) === 0) starts.push(index + 1);
    }
    return starts.map((start, index) => data.subarray(start, (starts[index + 1] ?? data.length + 4) - 4));
  };

  const createSampleEntry = (nalUnits, size) => {
    if (!nalUnits) {
      const configuration = createBox("dOps", [0, 2, 0, 0], encodeWords(TIMESCALE), [0, 0, 0]);
      return createBox("Opus", encodeWords(0, 1, 0, 0, 0x2_0010, 0, TIMESCALE << 16), configuration);
    }
    const [sps, pps] = [7, 8].map((type) => nalUnits.find((unit) => (unit[0] & 31) === type));
    const configuration = createBox(
      "avcC",
      [1],
      sps.subarray(1, 4),
      [255, 225, 0, sps.length],
      sps,
      [1, 0, pps.length],
      pps,
    );
    const fields = encodeWords(0, 1, 0, 0, 0, 0, (size[0] << 16) | size[1], 0x48_0000, 0x48_0000, 0);
    return createBox("avc1", fields, [0, 1], createZeros(32), [0, 24, 255, 255], configuration);
  };

  const createHeader = (nalUnits, size) => {
    const tables = ["stts", "stsc", "stco"].map((type) => createBox(type, createZeros(8)));
    const description = createBox("stsd", encodeWords(0, 1), createSampleEntry(nalUnits, size));
    const information = createBox(
      "minf",
      nalUnits ? createBox("vmhd", encodeWords(1, 0, 0)) : createBox("smhd", createZeros(8)),
      createBox("dinf", createBox("dref", encodeWords(0, 1), createBox("url ", encodeWords(1)))),
      createBox("stbl", description, ...tables, createBox("stsz", createZeros(12))),
    );
    const track = createBox(
      "trak",
      createBox("tkhd", encodeWords(3, 0, 0, 1, 0, 0, 0, 0, 0, 0), MATRIX, encodeWords(size[0] << 16, size[1] << 16)),
      createBox(
        "mdia",
        createBox("mdhd", encodeWords(0, 0, 0, TIMESCALE, 0, 0x55c4_0000)),
        createBox("hdlr", createZeros(8), nalUnits ? "vide" : "soun", createZeros(13)),
        information,
      ),
    );
    const movieHeader = encodeWords(0, 0, 0, TIMESCALE, 0, 0x1_0000, 0x100_0000, 0, 0);
    return concatenate([
      createBox("ftyp", "isom", encodeWords(0), "isom"),
      createBox(
        "moov",
        createBox("mvhd", movieHeader, MATRIX, createZeros(24), encodeWords(2)),
        track,
        createBox("mvex", createBox("trex", encodeWords(0, 1, 1, 0, 0, 0))),
      ),
    ]);
  };

  const createFragment = (index, duration, isKeyframe, parts) => {
    const length = parts.reduce((sum, part) => sum + part.length, 0);
    const run = createBox("trun", encodeWords(0x701, 1, 104, duration, length, isKeyframe ? 0x200_0000 : 0x101_0000));
    const time = createBox("tfdt", encodeWords(0, index * duration));
    const track = createBox("traf", createBox("tfhd", encodeWords(0x2_0000, 1)), time, run);
    const header = createBox("moof", createBox("mfhd", encodeWords(0, index + 1)), track);
    return [header, concatenate([encodeWords(length + 8), "mdat"]), ...parts];
  };

  /** Returns the milliseconds from the capture of each frame until it or a newer one played, or null if none did. */
  window.measureAges = async (grant, kind, size, durationMs) => {
    const isAudio = kind === "audio";
    const duration = isAudio ? 480 : PICTURE_DURATION;
    const source = new MediaSource();
    const element = document.body.appendChild(document.createElement("video"));
    Object.assign(element, { src: URL.createObjectURL(source), muted: !isAudio, autoplay: true, width: 320 });
    await new Promise((resolve) => (source.onsourceopen = resolve));
    const buffer = source.addSourceBuffer(isAudio ? 'audio/mp4; codecs="opus"' : 'video/mp4; codecs="avc1.640034"');
    const [queue, captureTimes, ages] = [[], [], []];
    buffer.onupdateend = () => {
      if (buffer.updating || queue.length === 0) return;
      const parts = queue.splice(0);
      const data = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
      parts.reduce((offset, part) => data.set(part, offset) ?? offset + part.length, 0);
      buffer.appendBuffer(data);
    };
    const recordPosition = (timeS) => {
      const playedCount = Math.min(captureTimes.length, Math.round((timeS * TIMESCALE) / duration) + 1);
      while (ages.length < playedCount) ages.push(performance.now() - captureTimes[ages.length]);
    };
    const watchPictures = () =>
      element.requestVideoFrameCallback((_, { mediaTime }) => recordPosition(mediaTime) ?? watchPictures());
    if (isAudio) {
      setInterval(() => {
        recordPosition(element.currentTime);
        const bufferS = (captureTimes.length * duration) / TIMESCALE - element.currentTime;
        element.playbackRate = bufferS > MAX_AUDIO_BUFFER_S ? 1.05 : 1;
      }, 10);
    } else {
      watchPictures();
    }
    let stallCount = 0;
    element.onwaiting = () => stallCount++;

    const { openFrameSocket } = await import("/media/frame-socket.js");
    openFrameSocket(grant, kind, ({ captureTime, isKeyframe, data }) => {
      const nalUnits = isAudio ? null : splitNalUnits(data);
      if (captureTimes.length === 0) queue.push(createHeader(nalUnits, size));
      const parts = nalUnits?.flatMap((unit) => [encodeWords(unit.length), unit]) ?? [data];
      queue.push(...createFragment(captureTimes.length, duration, isKeyframe, parts));
      captureTimes.push(captureTime);
      buffer.onupdateend();
    });
    const startTime = performance.now() + 3000;
    await new Promise((resolve) => setTimeout(resolve, durationMs));
    const isMeasured = (time) => time > startTime && time < performance.now() - 3000;
    return {
      ages: captureTimes.flatMap((time, index) => (isMeasured(time) ? [ages[index] ?? null] : [])),
      stallCount,
      error: element.error?.message,
    };
  };
}
