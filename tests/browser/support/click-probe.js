/** @file Runs in the page. Records when the output departs from a 440 Hz sine of slowly varying amplitude. */
{
  // A sine satisfies x[n] = 2 cos(w) x[n-1] - x[n-2].
  const COEFFICIENT = 2 * Math.cos((2 * Math.PI * 440) / 48_000);
  const MAX_RESIDUAL = 0.03;
  window.clickTimes = [];

  const recordClicks = async (track) => {
    let [previous, earlier] = [0, 0];
    for await (const audio of new window.MediaStreamTrackProcessor({ track, maxBufferSize: 1000 }).readable) {
      const samples = new Float32Array(audio.numberOfFrames);
      audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      audio.close();
      let maxResidual = 0;
      for (const sample of samples) {
        maxResidual = Math.max(maxResidual, Math.abs(sample - COEFFICIENT * previous + earlier));
        [earlier, previous] = [previous, sample];
      }
      if (maxResidual > MAX_RESIDUAL) window.clickTimes.push(Date.now());
    }
  };

  const { connect } = AudioNode.prototype;
  AudioNode.prototype.connect = function (target) {
    if (target instanceof AudioDestinationNode) {
      recordClicks(connect.call(this, this.context.createMediaStreamDestination()).stream.getTracks()[0]);
    }
    return connect.call(this, target);
  };
}
