/**
 * @file Runs in the page. Supplies pictures that carry a number as three barcodes, and reads the
 * barcodes back from the console's canvases. A mixed frame shows different numbers.
 */
{
  const BIT_COUNT = 44;
  const BARCODE_CENTERS = [0.05, 0.55, 0.95];

  const drawBarcodes = (context, code) => {
    const { width, height } = context.canvas;
    for (const center of BARCODE_CENTERS) {
      for (let bit = 0; bit < BIT_COUNT; bit++) {
        context.fillStyle = Math.floor(code / 2 ** bit) % 2 ? "white" : "black";
        context.fillRect((bit * width) / BIT_COUNT, (center - 0.05) * height, width / BIT_COUNT + 1, 0.1 * height);
      }
    }
  };

  window.drawBarcodes = drawBarcodes;

  const readContext = new OffscreenCanvas(BIT_COUNT, 10).getContext("2d", { willReadFrequently: true });
  readContext.imageSmoothingEnabled = false;
  const readBarcodes = (canvas) => {
    readContext.drawImage(canvas, 0, 0, BIT_COUNT, 10);
    return BARCODE_CENTERS.map((center) => {
      const greenValues = readContext
        .getImageData(0, Math.floor(center * 10), BIT_COUNT, 1)
        .data.filter((_, index) => index % 4 === 1);
      return greenValues.reduce((code, value, bit) => code + (value > 127 ? 2 ** bit : 0), 0);
    });
  };

  const createContext = (size) => Object.assign(document.createElement("canvas"), size).getContext("2d");

  window.renderSlide = (number) => {
    const context = createContext({ width: 1920, height: 1080 });
    drawBarcodes(context, number);
    return context.canvas.toDataURL().split(",")[1];
  };

  const drawNoise = (context) => {
    const image = context.createImageData(context.canvas.width, context.canvas.height);
    const pixels = new Int32Array(image.data.buffer);
    for (let index = 0; index < pixels.length; index++) pixels[index] = 0xff000000 | (Math.random() * 0x1000000);
    context.putImageData(image, 0, 0);
  };

  /** Returns a stream whose barcode is the time of drawing. Changes to `settings` apply to the next frame. */
  window.createClockStream = (settings, frameRate) => {
    const context = createContext({});
    setInterval(() => {
      // Assigning a side reallocates the canvas, even if the value is the same.
      for (const side of ["width", "height"])
        if (context.canvas[side] !== settings[side]) context.canvas[side] = settings[side];
      context.fillStyle = "gray";
      context.fillRect(0, 0, settings.width, settings.height);
      if (settings.isNoise) drawNoise(context);
      drawBarcodes(context, Date.now());
    }, 1000 / frameRate);
    return context.canvas.captureStream();
  };

  window.sharedWindow = { width: 1280, height: 720, isNoise: false };
  if (navigator.mediaDevices)
    navigator.mediaDevices.getDisplayMedia = async () => window.createClockStream(window.sharedWindow, 10);

  window.screenSamples = [];
  window.videoSamples = [];
  let screenCodes = null;
  const recordScreenSample = () => {
    const canvas = document.querySelector("#screen-canvas");
    if (!canvas) return;
    const time = Date.now();
    const isVisible = screenCodes !== null && canvas.checkVisibility();
    const box = canvas.getBoundingClientRect();
    window.screenSamples.push({
      time,
      code: isVisible ? screenCodes[0] : null,
      age: isVisible ? Math.abs(time - screenCodes[0]) : Infinity,
      isMixed: isVisible && new Set(screenCodes).size > 1,
      aspectRatio: box.width / box.height,
      isMarkedFrozen: document.querySelector("#frozen-banner")?.checkVisibility(),
      hasPointer: document.querySelector("#pointer")?.checkVisibility(),
      focusAreaCount: document.querySelectorAll("#focus-areas > *").length,
    });
  };
  setInterval(recordScreenSample, 40);

  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (...parameters) {
    drawImage.apply(this, parameters);
    if (this.canvas.id === "screen-canvas") {
      screenCodes = readBarcodes(this.canvas);
      queueMicrotask(recordScreenSample);
    } else {
      window.videoSamples.push({ time: Date.now(), code: readBarcodes(this.canvas)[0] });
    }
  };

  const decoders = [];
  window.decoderErrors = [];
  window.VideoDecoder &&= class extends window.VideoDecoder {
    constructor(callbacks) {
      super({ ...callbacks, error: (error) => window.decoderErrors.push(error.message) && callbacks.error(error) });
      decoders.push({ decoder: this, callbacks });
    }
  };
  window.countOpenDecoders = () => decoders.filter(({ decoder }) => decoder.state !== "closed").length;
  /** Closes every decoder as the WebCodecs specification describes for resource reclamation. */
  window.reclaimDecoders = () => {
    for (const { decoder, callbacks } of decoders.filter((entry) => entry.decoder.state !== "closed")) {
      decoder.close();
      callbacks.error(new DOMException("Codec reclaimed due to inactivity.", "QuotaExceededError"));
    }
  };
}
