//! A GStreamer pipeline whose elements are addressed by name.

use anyhow::{Context, Result, bail};
use gst::prelude::*;
use gst_app::{AppSink, AppSinkCallbacks};

/// A pipeline that stops when it is dropped.
pub struct Pipeline(gst::Pipeline);

impl Pipeline {
    /// Builds and starts the pipeline of a `gst-launch` description.
    pub fn launch_description(description: &str) -> Result<Self> {
        let pipeline = Self(
            gst::parse::launch(description)?
                .downcast()
                .ok()
                .context("the description has only one element")?,
        );
        pipeline.0.set_state(gst::State::Playing)?;
        Ok(pipeline)
    }

    pub fn get_element<T: IsA<gst::Element>>(&self, name: &str) -> Result<T> {
        self.0
            .by_name(name)
            .and_downcast()
            .with_context(|| format!("the pipeline has no element {name:?} of the expected type"))
    }

    /// Calls `handle_buffer` with each buffer that reaches the `appsink` named `name`.
    pub fn consume_buffers(
        &self,
        name: &str,
        handle_buffer: impl Fn(Vec<u8>) + Send + 'static,
    ) -> Result<()> {
        let callbacks = AppSinkCallbacks::builder().new_sample(move |sink| {
            let sample = sink.pull_sample().map_err(|_| gst::FlowError::Eos)?;
            handle_buffer(copy_buffer(sample.buffer().ok_or(gst::FlowError::Error)?));
            Ok(gst::FlowSuccess::Ok)
        });
        self.get_element::<AppSink>(name)?
            .set_callbacks(callbacks.build());
        Ok(())
    }

    /// Calls `handle_buffer` with each buffer that enters the element named `name`.
    pub fn probe_input(
        &self,
        name: &str,
        handle_buffer: impl Fn(&gst::BufferRef) + Send + Sync + 'static,
    ) -> Result<()> {
        let pad = self
            .get_element::<gst::Element>(name)?
            .static_pad("sink")
            .with_context(|| format!("element {name:?} has no sink pad"))?;
        pad.add_probe(gst::PadProbeType::BUFFER, move |_, info| {
            if let Some(buffer) = info.buffer() {
                handle_buffer(buffer);
            }
            gst::PadProbeReturn::Ok
        });
        Ok(())
    }

    /// Fails if any element has reported an error.
    pub fn check_errors(&self) -> Result<()> {
        if let Some(message) = self
            .0
            .bus()
            .and_then(|bus| bus.pop_filtered(&[gst::MessageType::Error]))
        {
            bail!("GStreamer reported {message:?}");
        }
        Ok(())
    }
}

impl Drop for Pipeline {
    fn drop(&mut self) {
        let _ = self.0.set_state(gst::State::Null);
    }
}

pub fn copy_buffer(buffer: &gst::BufferRef) -> Vec<u8> {
    buffer
        .map_readable()
        .expect("system memory is readable")
        .to_vec()
}
