/**
 * @file Runs in every page of the benchmark. It records what the devices capture and what the page plays and draws.
 *
 * It wraps only the browser's own interfaces, so it measures any version of the pages. Times are Unix milliseconds.
 */
{
  const BIT_COUNT = 16;
  const readClock = (window.readClock = () => performance.timeOrigin + performance.now());
  const records = (window.records = { videoSource: [], screenSource: [], videoDraws: [], screenDraws: [] });
  const sounds = (window.sounds = { microphone: [], output: [] });

  /** The barcode fills the left half of a picture's top, and this is its middle row. */
  const locateBarcode = (width) => ({ x: 0, y: 2 * Math.floor(width / 128), width: width / 2, height: 2 });
  const decodeBarcode = (row, pixelBytes, width) =>
    Array.from({ length: BIT_COUNT }).reduce(
      (code, _, bit) => code + (row[pixelBytes * Math.floor(((bit + 0.5) * width) / BIT_COUNT)] > 127 ? 2 ** bit : 0),
      0,
    );

  async function recordTrack(track) {
    for await (const frame of new window.MediaStreamTrackProcessor({ track, maxBufferSize: 200 }).readable) {
      const time = readClock();
      if (track.kind === "audio") {
        const samples = new Float32Array(frame.numberOfFrames);
        frame.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
        // A block is delivered when its last sample has been captured.
        sounds.microphone.push({ time: time - frame.duration / 1000, samples });
      } else {
        const rect = locateBarcode(frame.displayWidth);
        const row = new Uint8Array(frame.allocationSize({ rect }));
        await frame.copyTo(row, { rect });
        records.videoSource.push({
          time,
          timestampMs: frame.timestamp / 1000,
          code: decodeBarcode(row, 1, rect.width),
        });
      }
      frame.close();
    }
  }

  const { mediaDevices } = navigator;
  const getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices);
  mediaDevices.getUserMedia = async ({ audio, video }) => {
    // These filters would remove the noise that stands for the voice.
    const unfiltered = { noiseSuppression: false, autoGainControl: false };
    const stream = await getUserMedia({ video, audio: audio && { ...audio, ...unfiltered } });
    recordTrack(stream.getTracks()[0].clone());
    return stream;
  };

  const TAP_SOURCE = `registerProcessor("tap", class extends AudioWorkletProcessor {
    samples = new Float32Array(4096);
    length = 0;
    process([[input = new Float32Array(128)]]) {
      this.samples.set(input, this.length);
      this.length = (this.length + input.length) % this.samples.length;
      const position = currentFrame + input.length - this.samples.length;
      if (this.length === 0) this.port.postMessage({ position, samples: this.samples });
      return true;
    }
  });`;

  const { connect } = AudioNode.prototype;
  async function recordOutput(node) {
    const { context } = node;
    await context.audioWorklet.addModule(URL.createObjectURL(new Blob([TAP_SOURCE], { type: "text/javascript" })));
    const tap = connect.call(node, new AudioWorkletNode(context, "tap", { numberOfOutputs: 0 }));
    tap.port.onmessage = ({ data: { position, samples } }) => {
      // The output timestamp tells when a sample leaves the sound device.
      const { contextTime, performanceTime } = context.getOutputTimestamp();
      const time = performance.timeOrigin + performanceTime + 1000 * (position / context.sampleRate - contextTime);
      sounds.output.push({ time, samples });
    };
  }
  AudioNode.prototype.connect = function (target) {
    if (target instanceof AudioDestinationNode) recordOutput(this);
    return connect.call(this, target);
  };

  /** The picture message that the page is handling. Its times divide a picture's delay into stages. */
  let message;
  window.WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      const kind = /\/streams\/.*\/(\w+)/.exec(url)?.[1];
      this.addEventListener("message", ({ data }) => {
        if (!kind) return;
        const header = new DataView(data);
        const ageMs = Number(header.getBigInt64(0) - header.getBigInt64(8)) / 1000;
        message = { kind, arrivalTime: readClock(), ageMs };
      });
    }
  };

  const messagesByPicture = new WeakMap();
  window.VideoDecoder = class extends VideoDecoder {
    #messages = new Map();
    constructor({ output, error }) {
      const recordPicture = (picture) => {
        messagesByPicture.set(picture, { ...this.#messages.get(picture.timestamp), decodeTime: readClock() });
        this.#messages.delete(picture.timestamp);
        output(picture);
      };
      super({ output: recordPicture, error });
    }
    decode(chunk) {
      this.#messages.set(chunk.timestamp, message);
      super.decode(chunk);
    }
  };

  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (picture, ...parameters) {
    drawImage.call(this, picture, ...parameters);
    const { kind, ...times } = messagesByPicture.get(picture) ?? {};
    if (!kind) return;
    const { y, width } = locateBarcode(this.canvas.width);
    const code = decodeBarcode(this.getImageData(0, y, width, 1).data, 4, width);
    records[`${kind}Draws`].push({ ...times, time: readClock(), code });
  };

  /** Returns a recorded sound in a form that leaves the page quickly. */
  window.exportSound = (name) => ({
    times: sounds[name].map(({ time }) => time),
    blockLength: sounds[name][0].samples.length,
    base64Blocks: sounds[name].map(({ samples }) =>
      btoa(String.fromCharCode(...new Uint8Array(Int16Array.from(samples, (sample) => 32_767 * sample).buffer))),
    ),
  });
}
