//! A page looks as it does in a PDF viewer, or has a warning.

use lectern_codec::PictureSize;
use lectern_deck::{DeckSource, Document, PLACEHOLDER_SIZE, RenderedPage};
use lectern_generator::write_pdf;

const PAGE_FILL: &str = "0 0 480 270 re f";
const FORM: &str = "/Subtype/Form/BBox[0 0 480 270]";
/// Object 90 is a layer that is switched off, and object 91 is visible only with it.
const LAYERS: &str = "90 0 obj\n<</Type/OCG/Name(Solution)>>\nendobj\n\
    91 0 obj\n<</Type/OCMD/VE[/And 90 0 R]>>\nendobj\n";

/// Renders one page. `streams` have the object numbers from 3, and `annotation` has 92.
fn render_page(
    resources: &str,
    content: &str,
    annotation: &str,
    streams: &[(&str, &str)],
) -> RenderedPage {
    let annotations = if annotation.is_empty() { "" } else { "92 0 R" };
    let entries = format!("/MediaBox[0 0 480 270]/Resources<<{resources}>>/Annots[{annotations}]");
    let streams = Vec::from_iter(
        streams
            .iter()
            .map(|&(entries, data)| (entries.into(), data.into())),
    );
    let text = String::from_utf8(write_pdf(&[(&entries, "", content)], &streams))
        .unwrap()
        .replace(
            "/Catalog",
            "/Catalog/OCProperties<</OCGs[90 0 R]/D<</OFF[90 0 R]>>>>",
        )
        .replace(
            "trailer",
            &format!("{LAYERS}92 0 obj\n<</Type/Annot{annotation}>>\nendobj\ntrailer"),
        );
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let document = Document::open(file.path()).unwrap();
    document.render_page(0, PictureSize::new(480, 270)).unwrap()
}

#[track_caller]
fn count_dark_pixels(page: &RenderedPage) -> usize {
    assert_eq!(page.warning, None);
    let samples = page.picture.planes[0].samples.iter();
    samples.filter(|&&luma| luma < 128).count()
}

/// Renders `character` in a composite font `name` that is not embedded, as office programs write it.
fn render_character(name: &str, character: char) -> RenderedPage {
    let resources = format!(
        "/Font<</F<</Type/Font/Subtype/Type0/BaseFont/{name}/Encoding/Identity-H/ToUnicode 3 0 R\
         /DescendantFonts[<</Type/Font/Subtype/CIDFontType2/BaseFont/{name}\
         /CIDSystemInfo<</Registry(Adobe)/Ordering(Identity)/Supplement 0>>\
         /FontDescriptor<</Type/FontDescriptor/FontName/{name}/Flags 32>>>>]>>>>"
    );
    let map = format!(
        "begincmap 1 begincodespacerange <0000> <FFFF> endcodespacerange \
         1 beginbfchar <0123> <{:04X}> endbfchar endcmap",
        u32::from(character)
    );
    render_page(
        &resources,
        "BT/F 150 Tf 99 99 Td<0123>Tj ET",
        "",
        &[("", &map)],
    )
}

fn render_text(font_entries: &str, text: &str) -> RenderedPage {
    let form = format!("{FORM}/Resources<</Font<</F<</Type/Font/Subtype/Type1{font_entries}>>>>>>");
    let content = format!("BT/F 50 Tf 20 99 Td({text})Tj ET");
    render_page("/XObject<</X 3 0 R>>", "/X Do", "", &[(&form, &content)])
}

#[test]
fn content_under_a_highlight_stays_visible() {
    let group =
        format!("{FORM}/Group<</S/Transparency>>/Resources<</ExtGState<</G<</BM/Multiply>>>>>>");
    let marker = format!("/G gs 1 1 0 rg {PAGE_FILL}");
    let page = render_page(
        "/XObject<</X 3 0 R>>",
        "10 10 50 50 re f/X Do",
        "",
        &[(&group, &marker)],
    );
    let unmarked = render_page("", "10 10 50 50 re f", "", &[]);
    assert_eq!(count_dark_pixels(&page), count_dark_pixels(&unmarked));
    assert_ne!(page.picture, unmarked.picture);
}

#[test]
fn russian_greek_and_polish_letters_are_drawn_without_an_embedded_font() {
    let count_pixels = |character| count_dark_pixels(&render_character("ArialMT", character));
    // Each letter has the strokes of the Latin one, and more.
    for (letter, latin_letter) in [('Ж', 'K'), ('Θ', 'O'), ('Ł', 'L'), ('ę', 'e')] {
        assert!(
            count_pixels(letter) > count_pixels(latin_letter),
            "{letter}"
        );
    }
    assert_eq!(count_pixels('Н'), count_pixels('H'));
}

#[test]
fn annotations_without_an_appearance_stream_are_drawn() {
    for annotation in [
        "/Ink/BS<</W 5>>/C[0]/InkList[[30 30 200 200 400 30]]",
        "/Circle/BS<</W 5>>/C[0]",
        "/Line/BS<</W 5>>/C[0]/L[30 30 400 200]",
        "/FreeText/BS<</W 0>>/DA(/Helv 50 Tf 0 g)/Contents(Check the sign)",
    ] {
        let page = render_page(
            "",
            "",
            &format!("/Rect[20 20 460 250]/Subtype{annotation}"),
            &[],
        );
        assert!(count_dark_pixels(&page) > 1000, "{annotation}");
    }
}

#[test]
fn hidden_and_covered_content_is_not_drawn() {
    let resources = "/Properties<</Layer 90 0 R/Expression 91 0 R>>";
    let count_pixels = |content: &str, annotation| {
        count_dark_pixels(&render_page(
            resources,
            content,
            annotation,
            &[(FORM, PAGE_FILL)],
        ))
    };
    for name in ["Layer", "Expression"] {
        assert_eq!(
            count_pixels(&format!("/OC/{name} BDC {PAGE_FILL} EMC"), ""),
            0
        );
    }
    let solution = "20 20 99 99 re f";
    assert!(count_pixels(solution, "") > 0);
    assert_eq!(
        count_pixels(solution, "/Subtype/Square/Rect[0 0 480 270]/IC[1]/C[1]"),
        0
    );
    assert!(count_pixels("", "/Subtype/Stamp/Rect[0 0 480 270]/AP<</N 3 0 R>>") > 0);
    assert_eq!(
        count_pixels(
            "",
            "/Subtype/Stamp/Rect[0 0 480 270]/AP<</N 3 0 R>>/OC 90 0 R"
        ),
        0
    );
}

#[test]
fn missing_glyph_font_or_image_has_a_warning() {
    let image =
        "/Subtype/Image/Width 9/Height 9/BitsPerComponent 8/ColorSpace/DeviceRGB/Filter/DCTDecode";
    for (page, expected) in [
        (
            render_character("ArialMT", 'ꦲ'),
            "such as \"ꦲ\" are missing",
        ),
        (
            render_text(
                "/BaseFont/Helvetica/Encoding<</Differences[65/uniA9B2]>>",
                "A",
            ),
            "such as \"ꦲ\" are missing",
        ),
        (
            render_character("Frutiger-Bold", 'a'),
            "font \"Frutiger-Bold\" is missing",
        ),
        (
            render_text("/BaseFont/Frutiger", "a"),
            "font \"Frutiger\" is missing",
        ),
        (
            render_page("", "BT/F 9 Tf(a)Tj ET", "", &[]),
            "Unknown font",
        ),
        (
            render_page("/XObject<</X 3 0 R>>", "/X Do", "", &[(image, "damaged")]),
            "parts may be missing",
        ),
    ] {
        let warning = page.warning.expect(expected);
        assert!(warning.contains(expected), "{warning}");
    }
    for name in [
        "Arial-BoldMT",
        "TimesNewRomanPS-ItalicMT",
        "Courier",
        "Symbol",
        "ZapfDingbats",
        "DejaVuSans",
    ] {
        assert!(count_dark_pixels(&render_text(&format!("/BaseFont/{name}"), "a b")) > 0);
    }
}

#[test]
fn placeholder_names_its_page() {
    let [first, second] = [6, 7].map(|index| {
        let document = Document::from_source(&DeckSource::create_placeholder(index).unwrap());
        document.unwrap().render_page(0, PLACEHOLDER_SIZE).unwrap()
    });
    assert_eq!(first.warning, None);
    assert_ne!(first.picture, second.picture);
}

/// Renders a page that fills layer 90.
fn render_layer(layer_entries: &str, configuration: &str) -> RenderedPage {
    let entries = "/MediaBox[0 0 480 270]/Resources<</Properties<</L 90 0 R>>>>";
    let content = format!("/OC/L BDC {PAGE_FILL} EMC");
    let objects = format!(
        "90 0 obj\n<</Type/OCG/Name(Solution){layer_entries}>>\nendobj\n91 0 obj\n<</Type/OCG/Name(Removed)>>\nendobj\ntrailer"
    );
    let text = String::from_utf8(write_pdf(&[(entries, "", &content)], &[]))
        .unwrap()
        .replace(
            "/Catalog",
            &format!("/Catalog/OCProperties<</OCGs[90 0 R]/D<<{configuration}>>>>"),
        )
        .replace("trailer", &objects);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let document = Document::open(file.path()).unwrap();
    document.render_page(0, PictureSize::new(480, 270)).unwrap()
}

#[test]
fn layer_is_drawn_only_if_a_viewer_shows_it() {
    let usage = "/Usage<</View<</ViewState/OFF>>/Print<</PrintState/ON>>>>";
    for (layer_entries, configuration, is_visible) in [
        ("", "/OFF[91 0 R]", true),
        ("", "/BaseState/OFF/ON[90 0 R]", true),
        ("", "/BaseState/OFF", false),
        ("", "/OFF[91 0 R 90 0 R]", false),
        ("", "/OFF[99 0 R null 90 0 R]", false),
        (
            usage,
            "/ON[90 0 R]/AS[<</Event/View/OCGs[90 0 R]/Category[/View]>>]",
            false,
        ),
    ] {
        let pixel_count = count_dark_pixels(&render_layer(layer_entries, configuration));
        assert_eq!(pixel_count > 0, is_visible, "{configuration}");
    }
}

/// Returns the warning of a page with `content`. `/X` is an image of one byte, `/Y` a form that draws it,
/// `/Z` an image whose mask it is, `/P` a pattern of it, and `/S` a soft mask of it. Twelve underscores are its data.
fn render_image(content: &str, is_damaged: bool) -> Option<String> {
    render_annotated_image(content, "", is_damaged)
}

fn render_annotated_image(content: &str, annotations: &str, is_damaged: bool) -> Option<String> {
    let image = "/Subtype/Image/Width 1/Height 1/ColorSpace/DeviceGray/BitsPerComponent 8";
    let resources = "/Resources<</XObject<</X 3 0 R/Y 4 0 R/Z 5 0 R>>/Pattern<</P 6 0 R>>\
        /ExtGState<</S<</SMask<</S/Alpha/G 4 0 R>>>>>>>>";
    let streams = [
        (format!("{image}/Filter/FlateDecode"), "_".repeat(12)),
        (
            format!("{FORM}/Group<</S/Transparency>>{resources}"),
            "/X Do".into(),
        ),
        (format!("{image}/SMask 3 0 R"), "A".into()),
        (
            format!(
                "/PatternType 1/PaintType 1/TilingType 1/BBox[0 0 9 9]/XStep 9/YStep 9{resources}"
            ),
            "9 0 0 9 0 0 cm/X Do".into(),
        ),
    ];
    let entries = format!("/MediaBox[0 0 480 270]{resources}/Annots[{annotations}]");
    let mut data = write_pdf(&[(&entries, "", content)], &streams);
    // One stored block, and its checksum.
    let checksum = 0x42 + u8::from(is_damaged);
    while let Some(offset) = data.iter().position(|&byte| byte == b'_') {
        data[offset..offset + 12]
            .copy_from_slice(&[0x78, 1, 1, 1, 0, 0xfe, 0xff, b'A', 0, 0x42, 0, checksum]);
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &data).unwrap();
    let document = Document::open(file.path()).unwrap();
    document
        .render_page(0, PictureSize::new(480, 270))
        .unwrap()
        .warning
}

#[test]
fn damaged_image_has_a_warning() {
    assert_eq!(render_image("99 0 0 99 0 0 cm/X Do", false), None);
    assert!(render_image("99 0 0 99 0 0 cm/X Do", true).is_some());
}

#[test]
fn damaged_image_inside_a_form_or_as_a_mask_has_a_warning() {
    for content in ["99 0 0 99 0 0 cm/Y Do", "99 0 0 99 0 0 cm/Z Do"] {
        assert_eq!(render_image(content, false), None, "{content}");
        assert!(render_image(content, true).is_some(), "{content}");
    }
}

#[test]
fn damaged_image_of_a_pattern_or_a_soft_mask_or_inline_has_a_warning() {
    for content in [
        "/Pattern cs/P scn 0 0 99 99 re f",
        "/Pattern CS/P SCN 0 0 99 99 re S",
        "/S gs 0 0 99 99 re f",
        "99 0 0 99 0 0 cm BI/W 1/H 1/CS/G/BPC 8/F/Fl ID ____________ EI 0 0 1 1 re f",
    ] {
        assert_eq!(render_image(content, false), None, "{content}");
        assert!(render_image(content, true).is_some(), "{content}");
    }
}

#[test]
fn damaged_image_of_a_visible_annotation_has_a_warning() {
    for (entries, is_visible) in [
        ("/AP<</N 4 0 R>>", true),
        ("/AP<</N<</On 4 0 R>>>>/AS/On", true),
        ("/AP<</N 4 0 R>>/F 2", false),
    ] {
        let annotation = format!("<</Type/Annot/Subtype/Stamp/Rect[0 0 99 99]{entries}>>");
        let render = |is_damaged| render_annotated_image("0 0 9 9 re f", &annotation, is_damaged);
        assert_eq!(render(false), None, "{entries}");
        assert_eq!(render(true).is_some(), is_visible, "{entries}");
    }
}

/// Requires a warning, or the `expected_count` of dark pixels that PDFium draws.
#[track_caller]
fn assert_right_or_warned(page: &RenderedPage, expected_count: usize) {
    assert!(
        page.warning.is_some() || count_dark_pixels(page).abs_diff(expected_count) < 500,
        "the page is wrong and has no warning"
    );
}

/// The transfer function also applies outside the mask's bounding box (ISO 32000-1, section 11.6.5.2).
#[test]
#[should_panic(expected = "the page is wrong and has no warning")]
fn known_issue_inverted_soft_mask_hides_what_is_outside_its_box() {
    let resources = "/ExtGState<</S<</SMask<</S/Alpha/G 3 0 R\
        /TR<</FunctionType 2/Domain[0 1]/C0[1]/C1[0]/N 1>>>>>>>>";
    let form = "/Subtype/Form/BBox[0 0 100 100]/Group<</S/Transparency>>";
    let content = format!("/S gs {PAGE_FILL}");
    let page = render_page(resources, &content, "", &[(form, "0 0 50 50 re f")]);
    assert_right_or_warned(&page, 480 * 270 - 50 * 50);
}

#[test]
#[should_panic(expected = "the page is wrong and has no warning")]
fn known_issue_jbig2_region_with_the_and_operator_is_not_drawn() {
    let image = "/Subtype/Image/Width 8/Height 8/ColorSpace/DeviceGray/BitsPerComponent 1\
        /Filter[/ASCIIHexDecode/JBIG2Decode]";
    // A black page of 8x8 pixels, and a white MMR region of the same size.
    let segments = "00000000 30 00 01 00000013 00000008 00000008 00000000 00000000 44 0000 \
        00000001 26 00 01 00000013 00000008 00000008 00000000 00000000 01 01 ff>";
    let content = "480 0 0 270 0 0 cm/X Do";
    let page = render_page("/XObject<</X 3 0 R>>", content, "", &[(image, segments)]);
    assert_right_or_warned(&page, 0);
}

#[test]
#[should_panic(expected = "the page is wrong and has no warning")]
fn known_issue_type_3_glyph_without_a_bounding_box_is_clipped() {
    let resources = "/Font<</F<</Type/Font/Subtype/Type3/FontBBox[0 0 0 0]\
        /FontMatrix[.001 0 0 .001 0 0]/CharProcs<</a 3 0 R>>/Encoding<</Differences[97/a]>>\
        /FirstChar 97/LastChar 97/Widths[1000]>>>>";
    let glyph = "1000 0 0 0 0 0 d1 0 0 1000 1000 re f";
    let page = render_page(resources, "BT/F 50 Tf 99 99 Td(a)Tj ET", "", &[("", glyph)]);
    assert_right_or_warned(&page, 50 * 50);
}
