//! Visits the instructions of a page and of the forms that it draws.

use std::collections::HashSet;

use hayro_interpret::hayro_syntax::content::TypedIter;
use hayro_interpret::hayro_syntax::content::ops::TypedInstruction;
use hayro_interpret::hayro_syntax::object::dict::keys::{FORM, RESOURCES, SUBTYPE};
use hayro_interpret::hayro_syntax::object::{Dict, Name, ObjectIdentifier};
use hayro_interpret::hayro_syntax::page::{Page, Resources};

/// Returns the first result of `inspect_instruction`. Each form is entered once.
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

fn search_content<T>(
    mut instructions: TypedIter,
    resources: &Resources,
    visited_forms: &mut HashSet<ObjectIdentifier>,
    inspect_instruction: &mut impl FnMut(&TypedInstruction, &Resources) -> Option<T>,
) -> Option<T> {
    while let Some(instruction) = instructions.next() {
        let mut result = inspect_instruction(&instruction, resources);
        if result.is_none()
            && let TypedInstruction::XObject(object) = instruction
            && let Some(form) = resources.get_x_object(object.0)
            && has_subtype(form.dict(), FORM)
            && visited_forms.insert(form.obj_id())
            && let Ok(content) = form.decoded_data()
        {
            let own_resources = form.dict().get(RESOURCES).map(Resources::new);
            result = search_content(
                TypedIter::new(&content),
                own_resources.as_ref().unwrap_or(resources),
                visited_forms,
                inspect_instruction,
            );
        }
        if result.is_some() {
            return result;
        }
    }
    None
}

pub(super) fn has_subtype(dictionary: &Dict, subtype: &[u8]) -> bool {
    dictionary.get::<Name>(SUBTYPE).as_deref() == Some(subtype)
}
