/** @file The pictures and sounds that the benchmark sends. Every picture has its number as a barcode. */

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";

export const FILM_FRAME_RATE = 24;
/** The voice and the film's sound are noise in separate bands, so that each can be found in their sum. In hertz. */
export const BANDS = { voice: { low: 300, high: 2800 }, film: { low: 3600, high: 6100 } };
/** The camera's file is uncompressed, and the browser repeats it. */
const CAMERA_FRAME_COUNT = 240;

const runFfmpeg = (...options) =>
  execFileSync("ffmpeg", ["-v", "error", "-y", ...options.flat()], { maxBuffer: 2 ** 28 });

function describeNoise({ low, high }, seed) {
  const filter = `firequalizer=gain='if(between(f,${low},${high}),0,-INF)':zero_phase=on`;
  return ["-f", "lavfi", "-i", `anoisesrc=r=48000:a=0.5:seed=${seed},${filter}`];
}

/** Returns the options that loop `path`, or a test pattern, and put the barcode that `probe.js` reads on it. */
function describePictures(path, width, frameRate) {
  const size = `${width}x${(width * 9) / 16}`;
  const barcode = `color=s=16x2:r=${frameRate},format=gray,geq='255*mod(floor(N/pow(2,X)),2)',scale=${width / 2}:${width / 32}:flags=neighbor`;
  const graph = `${barcode}[barcode];[0:v]scale=s=${size},setpts=N/${frameRate}/TB[picture];[picture][barcode]overlay,format=yuv420p[out]`;
  return {
    input: path ? ["-stream_loop", "-1", "-i", path] : ["-f", "lavfi", "-i", `testsrc2=s=${size}`],
    output: ["-filter_complex", graph, "-map", "[out]", "-r", String(frameRate)],
  };
}

/** Returns the paths of the files for the browser's fake microphone and camera. */
export function writeDeviceFiles(directory, cameraFile) {
  const paths = { microphone: join(directory, "microphone.wav"), camera: join(directory, "camera.y4m") };
  runFfmpeg(describeNoise(BANDS.voice, 1), "-t", "20", paths.microphone);
  const { input, output } = describePictures(cameraFile, 1280, 30);
  runFfmpeg(input, output, "-frames:v", String(CAMERA_FRAME_COUNT), paths.camera);
  return paths;
}

/** Returns the path of a film of `durationS`, and its sound. */
export function writeFilm(directory, filmFile, durationS) {
  const path = join(directory, "film.mp4");
  const { input, output } = describePictures(filmFile, 1920, FILM_FRAME_RATE);
  const codecs = "-map 1:a -c:a flac -c:v libx264 -preset ultrafast -colorspace bt709 -strict -2".split(" ");
  runFfmpeg(input, describeNoise(BANDS.film, 2), output, codecs, "-t", String(durationS), path);
  const sound = runFfmpeg("-i", path, "-vn", "-f", "s16le", "-");
  return { path, samples: new Int16Array(new Uint8Array(sound).buffer) };
}

/** Returns the path of a page that `element` fills, with the title by which the browser's picker selects it. */
export function writeSharedPage(directory, element) {
  const path = join(directory, "shared.html");
  const style = "body > * { position: fixed; inset: 0; width: 100%; height: 100% }";
  writeFileSync(path, `<title>Shared</title><style>${style}</style><body>${element}`);
  return path;
}

/** Runs in the shared page. Draws a new slide of text about once a second, and records when. */
export function runSlideShow() {
  const context = document.querySelector("canvas").getContext("2d");
  let [code, seed] = [0, 1];
  const drawRandom = (limit) => (seed = (seed * 48_271) % 2_147_483_647) % limit;
  const createWord = () => String.fromCharCode(...Array.from({ length: 2 + drawRandom(7) }, () => 97 + drawRandom(26)));
  const drawSlide = () => {
    window.records.screenSource.push({ code: ++code, time: window.readClock() });
    Object.assign(context, { fillStyle: "white", font: "40px sans-serif" }).fillRect(0, 0, 1920, 1080);
    context.fillStyle = "black";
    for (let y = 170; y < 1000; y += 85) context.fillText(Array.from({ length: 10 }, createWord).join(" "), 100, y);
    for (let bit = 0; bit < 16; bit++) if (((code >> bit) & 1) === 0) context.fillRect(60 * bit, 0, 60, 60);
  };
  setInterval(() => requestAnimationFrame(drawSlide), 1013);
}

/** Runs in the page that has the film. Plays it, and records when each picture is presented. */
export function playFilm(frameRate) {
  const video = document.querySelector("#clip-player, body > video");
  const recordPicture = (_, { mediaTime, presentationTime }) => {
    const time = performance.timeOrigin + presentationTime;
    window.records.screenSource.push({ code: Math.round(mediaTime * frameRate), time });
    video.requestVideoFrameCallback(recordPicture);
  };
  video.requestVideoFrameCallback(recordPicture);
  return video.play();
}
