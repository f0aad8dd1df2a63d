/** @file Runs in the page. Records the level of each millisecond at the microphone and at the output. */
{
  /** Returns a function that lists `{time, level}` since a start time, in wall-clock milliseconds. */
  const recordLevels = (track) => {
    const blocks = [];
    (async () => {
      for await (const audio of new window.MediaStreamTrackProcessor({ track, maxBufferSize: 1000 }).readable) {
        const samples = new Float32Array(audio.numberOfFrames);
        audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
        const levels = new Array(Math.round(audio.duration / 1000)).fill(0);
        samples.forEach((sample, index) => {
          const levelIndex = Math.floor((index * levels.length) / samples.length);
          levels[levelIndex] = Math.max(levels[levelIndex], Math.abs(sample));
        });
        blocks.push({ time: Date.now(), levels });
        audio.close();
      }
    })();
    return (startTime) => {
      // A block existed at least its own duration before the next one, however late this thread read it.
      for (let index = blocks.length - 2; index >= 0; index--) {
        blocks[index].time = Math.min(blocks[index].time, blocks[index + 1].time - blocks[index].levels.length);
      }
      const recentBlocks = blocks.filter(({ time, levels }) => time + levels.length > startTime);
      const entries = recentBlocks.flatMap(({ time, levels }) =>
        levels.map((level, offset) => ({ time: time + offset, level })),
      );
      return entries.filter(({ time }) => time >= startTime);
    };
  };

  const { mediaDevices } = navigator;
  const getUserMedia = mediaDevices?.getUserMedia.bind(mediaDevices);
  window.openedTracks = [];
  if (mediaDevices) {
    mediaDevices.getUserMedia = async ({ audio, video }) => {
      if (video && window.cameraSettings) return window.createClockStream(window.cameraSettings, 30);
      // Speech processing would remove the test tone.
      const unprocessed = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
      const stream = await getUserMedia({ video, audio: audio && { ...audio, ...unprocessed } });
      const [track] = stream.getTracks();
      window.openedTracks.push(track);
      if (audio) window.readMicrophoneLevels = recordLevels(track);
      return stream;
    };
  }

  const { connect } = AudioNode.prototype;
  let outputNode;
  AudioNode.prototype.connect = function (target) {
    if (target instanceof AudioDestinationNode) {
      const { context } = (outputNode = this);
      const tap = connect.call(this, context.createMediaStreamDestination());
      window.readOutputLevels = recordLevels(tap.stream.getTracks()[0]);
      window.getOutputLatency = () => context.outputLatency * 1000;
      // Automation counts as a user gesture, so a test has to restore the state that autoplay rules impose.
      window.suspendAudio = () => context.suspend();
    }
    return connect.call(this, target);
  };
  /** Starts to record which of `frequencies`, in hertz by name, the output has. */
  window.recordTones = (frequencies) => {
    const [FFT_SIZE, MIN_LEVEL_DB] = [4096, -40];
    const [tones, spectrum] = [[], new Float32Array(FFT_SIZE / 2)];
    let analyser;
    setInterval(() => {
      if (!outputNode) return;
      const { context } = outputNode;
      if (analyser?.context !== context)
        analyser = outputNode.connect(new AnalyserNode(context, { fftSize: FFT_SIZE, smoothingTimeConstant: 0 }));
      analyser.getFloatFrequencyData(spectrum);
      for (const [name, frequency] of Object.entries(frequencies)) {
        const level = spectrum[Math.round((frequency * FFT_SIZE) / context.sampleRate)];
        if (level > MIN_LEVEL_DB) tones.push({ name, time: Date.now() });
      }
    }, 30);
    window.listTones = (startTime) => [
      ...new Set(tones.filter(({ time }) => time >= startTime).map(({ name }) => name)),
    ];
  };
  window.countAudibleMilliseconds = (startTime) =>
    window.readOutputLevels?.(startTime).filter(({ level }) => level > 0.1).length;
}
