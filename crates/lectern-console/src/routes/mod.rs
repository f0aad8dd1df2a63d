//! The operator's HTTP API, with one module per subject.

mod chair;
mod classroom;
mod deck;
mod events;
pub(crate) mod files;
mod floor;
mod handout;
mod lesson;
mod playout;
mod polls;
mod presenter;
mod questions;
mod recordings;
mod screen;
mod status;

use crate::context::Routes;

/// Lists every route of the operator's API.
pub(crate) fn list_routes() -> Routes {
    [
        chair::list_routes(),
        classroom::list_routes(),
        deck::list_routes(),
        events::list_routes(),
        files::list_routes(),
        floor::list_routes(),
        handout::list_routes(),
        lesson::list_routes(),
        playout::list_routes(),
        polls::list_routes(),
        presenter::list_routes(),
        questions::list_routes(),
        recordings::list_routes(),
        screen::list_routes(),
        status::list_routes(),
        crate::fanout::list_routes(),
        crate::live::list_routes(),
    ]
    .concat()
}
