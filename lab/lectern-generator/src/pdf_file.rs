//! PDF files from literal syntax, for tests of unusual and damaged decks.

use std::fmt::Write;

/// Returns a PDF file without a cross-reference table, which readers rebuild.
///
/// Each of `pages` is the entries of the page, the entries of its content stream, and that stream.
/// Each of `streams` is the entries and the data of a further object. Their numbers start at 3.
pub fn write_pdf(pages: &[(&str, &str, &str)], streams: &[(String, String)]) -> Vec<u8> {
    let format_stream = |entries: &str, data: &str| {
        format!(
            "<</Length {}{entries}>>stream\n{data}\nendstream",
            data.len()
        )
    };
    let get_page_number = |index: usize| 3 + streams.len() + 2 * index;
    let kids: Vec<_> = (0..pages.len())
        .map(|index| format!("{} 0 R", get_page_number(index)))
        .collect();
    let mut objects = vec![
        "<</Type/Catalog/Pages 2 0 R>>".to_owned(),
        format!(
            "<</Type/Pages/Count {}/Kids[{}]>>",
            pages.len(),
            kids.join(" ")
        ),
    ];
    objects.extend(
        streams
            .iter()
            .map(|(entries, data)| format_stream(entries, data)),
    );
    for (index, (page_entries, stream_entries, content)) in pages.iter().enumerate() {
        let content_number = get_page_number(index) + 1;
        objects.push(format!(
            "<</Type/Page/Parent 2 0 R/Contents {content_number} 0 R{page_entries}>>"
        ));
        objects.push(format_stream(stream_entries, content));
    }
    let mut text = String::from("%PDF-1.4\n");
    for (object, number) in objects.iter().zip(1..) {
        _ = writeln!(text, "{number} 0 obj\n{object}\nendobj");
    }
    (text + "trailer\n<</Root 1 0 R>>\n%%EOF\n").into_bytes()
}
