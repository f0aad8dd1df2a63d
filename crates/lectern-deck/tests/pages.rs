//! PDF files as users export them, rendered and encoded in this process.

use std::path::PathBuf;
use std::process::Command;

use lectern_codec::{Picture, PictureSize, VideoDecoder, compute_psnr};
use lectern_deck::{DeckError, Document, MAX_PAGE_COUNT, encode_page};
use lectern_generator::{ContentDescriptor, DeckKind, create_deck, write_pdf};
use tempfile::TempDir;

const WHITE: u8 = 235;
const BLACK: u8 = 16;
const SCREEN_KBPS: u32 = 2000;

fn write_file(data: &[u8]) -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("Séance 1: intro.pdf");
    std::fs::write(&path, data).unwrap();
    (directory, path)
}

fn open_document(data: &[u8]) -> Result<Document, DeckError> {
    Document::open(&write_file(data).1)
}

fn render_page(document: &Document, index: usize) -> Picture {
    let page = document.render_page(index, PictureSize::FULL_HD).unwrap();
    assert_eq!(page.warning, None);
    page.picture
}

fn encrypt_pdf(data: &[u8], user_password: &str, key_bits: &str) -> Vec<u8> {
    let (_directory, path) = write_file(data);
    let output = Command::new("qpdf")
        .args([
            "--allow-weak-crypto",
            "--encrypt",
            user_password,
            "owner",
            key_bits,
            "--",
        ])
        .arg(path)
        .arg("-")
        .output()
        .expect("qpdf is installed");
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

#[test]
fn pages_of_any_size_and_rotation_fill_the_screen_in_proportion() {
    // Each page has a black square in the bottom left corner of its box.
    let square = "0 0 m 9 0 l 9 9 l 0 9 l f";
    let cases = [
        ("/MediaBox[0 0 16 9]", (1920, 1080), (1, 1078)),
        ("/MediaBox[0 0 595 842]", (764, 1080), (1, 1078)),
        ("/MediaBox[0 0 595 842]/Rotate 90", (1528, 1080), (1, 1)),
        ("/MediaBox[0 0 720 540]/Rotate 180", (1440, 1080), (1438, 1)),
        (
            "/MediaBox[0 0 720 540]/CropBox[0 0 100 100]",
            (1080, 1080),
            (1, 1078),
        ),
        ("/MediaBox[0 0 40 30]/Rotate -90", (810, 1080), (808, 1078)),
    ];
    let document = open_document(&write_pdf(&cases.map(|case| (case.0, "", square)), &[])).unwrap();
    for (index, (entries, (width, height), (x, y))) in cases.into_iter().enumerate() {
        let picture = render_page(&document, index);
        assert_eq!(
            picture.get_size(),
            PictureSize::new(width, height),
            "{entries}"
        );
        assert_eq!(picture.planes[0].get_row(y)[x], BLACK, "{entries}");
    }
}

#[test]
fn chinese_text_without_an_embedded_font_uses_an_installed_one() {
    let entries = "/MediaBox[0 0 100 100]/Resources<</Font<</F<</Type/Font/Subtype/Type0\
        /BaseFont/STSong-Light/Encoding/UniGB-UCS2-H/DescendantFonts[<</Subtype/CIDFontType0\
        /CIDSystemInfo<</Registry(Adobe)/Ordering(GB1)/Supplement 2>>>>]>>>>>>";
    // These characters are one, two and three horizontal strokes.
    let contents = ["4E00", "4E8C", "4E09"].map(|code| format!("BT/F 90 Tf 5 15 Td<{code}>Tj ET"));
    let pages = contents
        .each_ref()
        .map(|content| (entries, "", content.as_str()));
    let document = open_document(&write_pdf(&pages, &[])).unwrap();
    for index in 0..3 {
        let luma = &render_page(&document, index).planes[0];
        let column: Vec<bool> = (0..1080).map(|y| luma.get_row(y)[540] < 128).collect();
        let stroke_count = column
            .windows(2)
            .filter(|pair| pair == &[false, true])
            .count();
        assert_eq!(stroke_count, index + 1);
    }
}

#[test]
fn only_a_user_password_prevents_opening() {
    let data = create_deck(DeckKind::Ordinary, 1, 1);
    let expected = render_page(&open_document(&data).unwrap(), 0);
    for key_bits in ["40", "128", "256"] {
        let document = open_document(&encrypt_pdf(&data, "", key_bits)).unwrap();
        assert_eq!(render_page(&document, 0), expected);
        let error = open_document(&encrypt_pdf(&data, "secret", key_bits)).err();
        assert_eq!(error, Some(DeckError::Encrypted));
    }
}

#[test]
fn unusable_files_are_refused_with_their_cause() {
    let data = create_deck(DeckKind::Ordinary, 1, 4);
    let blank_page = ("/MediaBox[0 0 9 9]", "", "");
    let missing_page = String::from_utf8(write_pdf(&[blank_page; 2], &[])).unwrap();
    for (data, cause) in [
        (&b""[..], "empty"),
        (b"<html>Please log in</html>", "not a PDF"),
        (b"PK\x03\x04ppt/slides", "export the slides as PDF"),
        (
            b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1",
            "export the slides as PDF",
        ),
        (&data[..data.len() * 9 / 10], "its end is missing"),
        (b"%PDF-1.7\nnothing\n%%EOF\n", "structure cannot be read"),
        (
            missing_page.replace("/Count 2", "/Count 3").as_bytes(),
            "2 of its 3 pages",
        ),
        (
            &write_pdf(&[blank_page; MAX_PAGE_COUNT + 1], &[]),
            "2001 pages",
        ),
    ] {
        let message = open_document(data).err().expect(cause).to_string();
        assert!(message.contains(cause), "{message}");
    }
    let padded_data = [b"\xef\xbb\xbf\r\n", &data[..], &[0; 4000]].concat();
    assert_eq!(open_document(&padded_data).unwrap().get_page_count(), 4);
}

#[test]
fn a_damaged_page_is_not_shown_as_a_blank_one() {
    let entries = "/MediaBox[0 0 9 9]";
    let pages = [
        (entries, "/Filter/FlateDecode", "not deflate"),
        (entries, "", ""),
    ];
    let document = open_document(&write_pdf(&pages, &[])).unwrap();
    let error = document.render_page(0, PictureSize::FULL_HD).err();
    assert!(matches!(error, Some(DeckError::Damaged(_))), "{error:?}");
    assert!(
        render_page(&document, 1).planes[0]
            .samples
            .iter()
            .all(|&sample| sample == WHITE)
    );
}

#[test]
fn a_content_id_names_the_same_picture() {
    let (_directory, path) = write_file(&create_deck(DeckKind::Ordinary, 2, 3));
    let document = Document::open(&path).unwrap();
    let pages = [0, 2].map(|index| document.render_page(index, PictureSize::FULL_HD).unwrap());
    let descriptor: ContentDescriptor = pages[1].content_id.parse().unwrap();
    assert_eq!(descriptor.render().unwrap(), pages[1].picture);
    assert_ne!(pages[0].picture, pages[1].picture);
}

#[test]
fn pages_reach_their_quality_within_their_size() {
    for (kind, min_psnr_db, max_bytes) in [
        (DeckKind::Ordinary, 46.0, 70_000),
        (DeckKind::Dense, 42.0, 300_000),
    ] {
        let document = open_document(&create_deck(kind, 77, 3)).unwrap();
        let mut psnr_sum_db = 0.0;
        for index in 0..3 {
            let picture = render_page(&document, index);
            let page = encode_page(&picture, SCREEN_KBPS);
            assert!(
                page.data.len() <= max_bytes,
                "{kind:?}: {}",
                page.data.len()
            );
            psnr_sum_db += compute_psnr(
                &picture,
                &VideoDecoder::new().unwrap().decode(&page.data).unwrap(),
            );
            if let Some(preview) = &page.preview {
                assert!(preview.len() < page.data.len());
                VideoDecoder::new().unwrap().decode(preview).unwrap();
            }
        }
        assert!(
            psnr_sum_db / 3.0 >= min_psnr_db,
            "{kind:?}: {}",
            psnr_sum_db / 3.0
        );
    }
}

#[test]
fn white_away_from_text_has_no_pattern() {
    let entries =
        "/MediaBox[0 0 960 540]/Resources<</Font<</F<</Subtype/Type1/BaseFont/Times-Roman>>>>>>";
    let title_page = write_pdf(
        &[(
            entries,
            "",
            "BT/F 37 Tf 101 403 Td(A quiet title page)Tj ET",
        )],
        &[],
    );
    for data in [title_page, create_deck(DeckKind::Ordinary, 3, 1)] {
        let picture = render_page(&open_document(&data).unwrap(), 0);
        let decoded = VideoDecoder::new()
            .unwrap()
            .decode(&encode_page(&picture, SCREEN_KBPS).data)
            .unwrap();
        let (mut white_count, mut tinted_count) = (0, 0);
        for (x, y) in (0..1920)
            .step_by(16)
            .flat_map(|x| (0..1072).step_by(16).map(move |y| (x, y)))
        {
            let is_white = |picture: &Picture| {
                picture.planes[0]
                    .copy_square::<16>(x, y)
                    .as_flattened()
                    .iter()
                    .all(|&sample| sample >= WHITE)
            };
            white_count += usize::from(is_white(&picture));
            tinted_count += usize::from(is_white(&picture) && !is_white(&decoded));
        }
        assert!(
            tinted_count * 50 < white_count,
            "{tinted_count} of {white_count} white macroblocks"
        );
    }
}
