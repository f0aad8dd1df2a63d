//! Visits the instructions of a page, and of the forms, patterns, masks and annotations that it draws.

use std::collections::HashSet;

use hayro_interpret::hayro_syntax::content::TypedIter;
use hayro_interpret::hayro_syntax::content::ops::{
    NonStrokeColorNamed, StrokeColorNamed, TypedInstruction,
};
use hayro_interpret::hayro_syntax::object::dict::keys::{
    ANNOTS, AP, AS, F, FORM, G, N, PATTERN_TYPE, RESOURCES, SMASK, SUBTYPE,
};
use hayro_interpret::hayro_syntax::object::{Array, Dict, Name, ObjectIdentifier, Stream};
use hayro_interpret::hayro_syntax::page::{Page, Resources};

/// The annotation flags Hidden and NoView.
const HIDING_FLAGS: u32 = 2 | 32;

/// Returns the first result of `inspect_instruction`. Each form and pattern is entered once.
pub(super) fn search_page<T>(
    page: &Page,
    mut inspect_instruction: impl FnMut(&TypedInstruction, &Resources) -> Option<T>,
) -> Option<T> {
    search_content(
        page.typed_operations(),
        page.resources(),
        &mut HashSet::new(),
        &mut inspect_instruction,
    )
}

/// The same for `stream`, if it is a form or a pattern that is not in `visited_forms`.
pub(super) fn search_stream<T>(
    stream: &Stream,
    parent_resources: &Resources,
    visited_forms: &mut HashSet<ObjectIdentifier>,
    inspect_instruction: &mut impl FnMut(&TypedInstruction, &Resources) -> Option<T>,
) -> Option<T> {
    let has_content = has_subtype(stream.dict(), FORM) || stream.dict().contains_key(PATTERN_TYPE);
    if !has_content || !visited_forms.insert(stream.obj_id()) {
        return None;
    }
    let own_resources = stream.dict().get(RESOURCES).map(Resources::new);
    search_content(
        TypedIter::new(&stream.decoded_data().ok()?),
        own_resources.as_ref().unwrap_or(parent_resources),
        visited_forms,
        inspect_instruction,
    )
}

fn search_content<T>(
    mut instructions: TypedIter,
    resources: &Resources,
    visited_forms: &mut HashSet<ObjectIdentifier>,
    inspect_instruction: &mut impl FnMut(&TypedInstruction, &Resources) -> Option<T>,
) -> Option<T> {
    while let Some(instruction) = instructions.next() {
        let result = inspect_instruction(&instruction, resources).or_else(|| {
            let stream = find_drawn_stream(&instruction, resources)?;
            search_stream(&stream, resources, visited_forms, inspect_instruction)
        });
        if result.is_some() {
            return result;
        }
    }
    None
}

/// Returns the image, form, tiling pattern or soft mask that `instruction` names.
pub(super) fn find_drawn_stream<'a>(
    instruction: &TypedInstruction,
    resources: &Resources<'a>,
) -> Option<Stream<'a>> {
    match instruction {
        TypedInstruction::XObject(object) => resources.get_x_object(object.0),
        TypedInstruction::StrokeColorNamed(StrokeColorNamed(_, name))
        | TypedInstruction::NonStrokeColorNamed(NonStrokeColorNamed(_, name)) => {
            resources.get_pattern((*name)?)?.into_stream()
        }
        TypedInstruction::SetGraphicsState(state) => {
            (resources.get_ext_g_state(state.0)?.get::<Dict>(SMASK)?).get(G)
        }
        _ => None,
    }
}

/// Returns the forms that the visible annotations of `page` draw.
pub(super) fn list_appearances<'a>(page: &Page<'a>) -> Vec<Stream<'a>> {
    let find_appearance = |annotation: Dict<'a>| {
        let appearances = annotation.get::<Dict>(AP)?;
        let find_state = || (appearances.get::<Dict>(N)?).get(&*annotation.get::<Name>(AS)?);
        let is_visible = annotation.get::<u32>(F).unwrap_or(0) & HIDING_FLAGS == 0;
        (appearances.get::<Stream>(N).or_else(find_state)).filter(|_| is_visible)
    };
    let annotations = page.raw().get::<Array>(ANNOTS).unwrap_or_default();
    annotations.iter().filter_map(find_appearance).collect()
}

pub(super) fn has_subtype(dictionary: &Dict, subtype: &[u8]) -> bool {
    dictionary.get::<Name>(SUBTYPE).as_deref() == Some(subtype)
}
