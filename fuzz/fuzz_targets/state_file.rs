//! A station survives any state file of any release, presents it, and can read what it then writes.

#![no_main]

use std::time::Duration;

use lectern_state::SoftState;
use lectern_types::{
    FloorStatus, FloorView, GrantId, Holder, LocalTime, PresenterStatus, Slot, SlotState,
};

fn build_presenter_view() -> FloorView {
    let (slot, name) = (Slot::ALL[0], "Namur".into());
    let grant = GrantId { slot, nonce: 1 };
    let mut floor = FloorView {
        presenter: Some(Holder { grant, name }),
        floor_status: FloorStatus::OnAir(grant),
        presenter_status: PresenterStatus::Presenting,
        ..Default::default()
    };
    floor.slots[0] = SlotState::Held(floor.presenter.clone().unwrap());
    floor
}

libfuzzer_sys::fuzz_target!(|content: &[u8]| {
    let mut now = LocalTime::default();
    let mut state = SoftState::new("Namur".into(), now, 0);
    state.enable_storage();
    if state.restore_state(now, content, Duration::ZERO).is_err() {
        return;
    }
    state.handle_floor_view(now, build_presenter_view());
    for _ in 0..2 {
        state.handle_timeout(now);
        if let Some(written) = state.poll_write(now) {
            state.finish_write(now);
            state.restore_state(now, &written, Duration::ZERO).unwrap();
        }
        now += Duration::from_secs(10);
        state.poll_body(now);
    }
});
