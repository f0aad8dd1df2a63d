//! The interface between a running station and its clients.
#![allow(missing_docs, unused_variables)]

use std::sync::Arc;

use lectern_types::{Command, FloorView, LocalTime, MediaKind, MediaSet, Slot, StateView};

use crate::{StationError, StationInfo, StationStatus, Subscription};

#[derive(Clone)]
pub struct StationHandle(Arc<StationInfo>);

#[derive(Clone, Debug, Default, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScreenUpdate {
    pub screen: Option<String>,
    pub size: Option<String>,
    pub slide_s: Option<f64>,
}

impl StationHandle {
    pub fn get_info(&self) -> &StationInfo {
        &self.0
    }
    pub fn get_time(&self) -> LocalTime {
        todo!()
    }
    pub fn execute_command(&self, command: Command) -> Result<(), StationError> {
        todo!()
    }
    pub fn get_requested_media(&self) -> Option<MediaSet> {
        todo!()
    }
    pub fn get_floor_view(&self) -> FloorView {
        todo!()
    }
    pub fn get_state_view(&self) -> StateView {
        todo!()
    }
    pub fn get_status(&self) -> StationStatus {
        todo!()
    }
    pub fn render_metrics(&self) -> String {
        todo!()
    }
    pub fn get_sdp(&self, slot: Slot, media: Option<MediaSet>) -> Result<String, StationError> {
        todo!()
    }
    pub fn set_screen(&self, update: ScreenUpdate) -> Result<(), StationError> {
        todo!()
    }
    pub fn subscribe(&self) -> Subscription {
        todo!()
    }
    pub fn open_capture(&self, kind: MediaKind) -> Result<CaptureInput, StationError> {
        todo!()
    }
}

pub struct CaptureInput(());

impl CaptureInput {
    pub fn push_encoded(
        &mut self,
        capture_time: LocalTime,
        rtp_timestamp: u32,
        data: &[u8],
    ) -> Result<(), StationError> {
        todo!()
    }
    pub fn take_keyframe_request(&mut self) -> bool {
        todo!()
    }
}
