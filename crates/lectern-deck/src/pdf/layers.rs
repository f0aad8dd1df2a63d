//! Makes poppler hide the layers that a PDF viewer hides.
//!
//! poppler ignores a layer's usage, and stops reading the list of hidden layers at a stale entry. It
//! therefore gets an incremental update of the file (ISO 32000-1, section 7.5.6) with a plain list.

use std::collections::BTreeSet;
use std::io::Write;

use hayro_interpret::hayro_syntax::Pdf;
use hayro_interpret::hayro_syntax::object::{
    Array, Dict, FromBytes, MaybeRef, Name, Object, ObjectIdentifier,
};

/// The number and the generation of an object.
type Reference = (u32, i32);

/// Returns the bytes to append to `data`, the content of `pdf`, if any layer is hidden.
pub(super) fn build_layer_update(pdf: &Pdf, data: &[u8]) -> Option<Vec<u8>> {
    let root_id = pdf.xref().root_id();
    let catalog: Dict = pdf.xref().get(root_id)?;
    let (layers, hidden_layers) = list_layers(pdf, &catalog.get("OCProperties")?);
    if hidden_layers.is_empty() {
        return None;
    }
    let (number, generation) = (root_id.obj_number, root_id.gen_number);
    // Offsets count from the header.
    let data = &data[find_bytes(data, b"%PDF-")?..];
    let mut update = format!("\n{number} {generation} obj\n<<").into_bytes();
    let entries = catalog.data().strip_prefix(b"<<")?.strip_suffix(b">>")?;
    update.extend(entries);
    // The first entry gets another key.
    if let Some(offset) = find_bytes(&update, b"/OCProperties") {
        update[offset + 1] = b'X';
    }
    let [layers, hidden_layers] = [layers, hidden_layers].map(format_references);
    writeln!(
        update,
        "\n/OCProperties<</OCGs[{layers}]/D<</OFF[{hidden_layers}]>>>>>>\nendobj"
    )
    .ok()?;
    let (object_offset, table_offset) = (data.len() + 1, data.len() + update.len());
    write!(
        update,
        "xref\n{number} 1\n{object_offset:010} {generation:05} n \ntrailer\n<</Root {number} {generation} R"
    )
    .ok()?;
    update.extend(copy_trailer_entries(data).unwrap_or_default());
    writeln!(update, ">>\nstartxref\n{table_offset}\n%%EOF").ok()?;
    Some(update)
}

/// Returns all layers, and those that the default configuration or their usage hides on a screen.
fn list_layers(pdf: &Pdf, properties: &Dict) -> (BTreeSet<Reference>, BTreeSet<Reference>) {
    let get_layer = |(number, generation)| {
        pdf.xref()
            .get::<Dict>(ObjectIdentifier::new(number, generation))
    };
    let read_references = |dictionary: &Dict, key: &str| -> BTreeSet<Reference> {
        let array = dictionary.get::<Array>(key);
        let entries = array.iter().flat_map(Array::raw_iter);
        let references = entries.filter_map(|entry| entry.as_obj_ref());
        references
            .map(|reference| (reference.obj_number, reference.gen_number))
            .filter(|&reference| get_layer(reference).is_some())
            .collect()
    };
    let is_off = |state: Option<Name>| state.as_deref() == Some(b"OFF");
    let configuration = properties.get::<Dict>("D").unwrap_or_default();
    let [on_layers, off_layers] = ["ON", "OFF"].map(|key| read_references(&configuration, key));
    let layers = &read_references(properties, "OCGs") | &off_layers;
    let is_hidden = |layer: &Reference| {
        let usage =
            get_layer(*layer).and_then(|layer| layer.get::<Dict>("Usage")?.get::<Dict>("View"));
        off_layers.contains(layer)
            || is_off(configuration.get("BaseState")) && !on_layers.contains(layer)
            || is_off(usage.and_then(|usage| usage.get("ViewState")))
    };
    let hidden_layers = layers.iter().copied().filter(is_hidden).collect();
    (layers, hidden_layers)
}

fn format_references(references: BTreeSet<Reference>) -> String {
    let format_reference = |(number, generation)| format!("{number} {generation} R ");
    references.into_iter().map(format_reference).collect()
}

/// Returns the entries with which a trailer continues the newest one of `data`.
fn copy_trailer_entries(data: &[u8]) -> Option<Vec<u8>> {
    let keyword = b"startxref";
    let keyword_offset = data
        .windows(keyword.len())
        .rposition(|bytes| bytes == keyword);
    let table_offset = keyword_offset
        .and_then(|offset| usize::from_bytes(data[offset + keyword.len()..].trim_ascii_start()));
    // A table's trailer and a cross-reference stream's dictionary are both the next dictionary.
    let read_trailer = |offset: usize| {
        let section = data.get(offset..)?;
        let trailer = Dict::from_bytes(&section[find_bytes(section, b"<<")?..]);
        trailer.filter(|trailer| trailer.contains_key("Root"))
    };
    // An invalid offset makes poppler scan the file for its objects, as it would without the update.
    let mut entries = format!("/Prev {}", table_offset.unwrap_or(1)).into_bytes();
    let Some(trailer) = table_offset.and_then(read_trailer) else {
        return Some(entries);
    };
    write!(
        entries,
        "/Size {}",
        trailer.get::<u32>("Size").unwrap_or_default()
    )
    .ok()?;
    for key in ["Encrypt", "ID"] {
        let value = match trailer.get_raw::<Object>(key) {
            Some(MaybeRef::Ref(reference)) => {
                format!(" {} {} R", reference.obj_number, reference.gen_number).into_bytes()
            }
            Some(MaybeRef::NotRef(Object::Dict(dictionary))) => dictionary.data().to_vec(),
            Some(MaybeRef::NotRef(Object::Array(array))) => [b"[", array.data(), b"]"].concat(),
            _ => continue,
        };
        entries.extend([b"/", key.as_bytes(), &value].concat());
    }
    Some(entries)
}

fn find_bytes(data: &[u8], pattern: &[u8]) -> Option<usize> {
    data.windows(pattern.len())
        .position(|bytes| bytes == pattern)
}
