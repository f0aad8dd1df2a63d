//! The screen source with a directory of images.

use std::fs::{self, File};
use std::path::Path;

use image::codecs::jpeg::JpegEncoder;
use image::{
    GrayImage, ImageBuffer, ImageEncoder, ImageFormat, Luma, Rgb, RgbImage, Rgba, RgbaImage,
};
use lectern_codec::{Picture, PictureSize, Pipeline, ScreenContent, ScreenSettings, VideoDecoder};

use lectern_generator::SlideDirectory;
use rand::{Rng, SeedableRng};
use tempfile::tempdir;

use crate::support::*;

fn create_settings(directory: &Path) -> ScreenSettings {
    ScreenSettings {
        slide_s: 1.0,
        ..ScreenContent::Directory(directory.into()).into()
    }
}

fn decode_slides(directory: &Path, slide_count: u64) -> Vec<Picture> {
    let mut decoder = VideoDecoder::new().unwrap();
    get_frames(&record_screen(create_settings(directory), slide_count))
        .iter()
        .map(|frame| decoder.decode(&frame.data).unwrap())
        .collect()
}

#[test]
fn images_loop_in_natural_order_and_other_files_are_ignored() {
    let directory = tempdir().unwrap();
    for (name, width) in [
        ("Slide 1.png", 32),
        ("slide 2.JPG", 48),
        ("Slide 03.jpeg", 64),
        ("Slide 10.PNG", 80),
    ] {
        GrayImage::new(width, 32)
            .save(directory.path().join(name))
            .unwrap();
    }
    fs::write(directory.path().join("._Slide 1.png"), "metadata").unwrap();
    fs::write(directory.path().join("notes.txt"), "notes").unwrap();
    let widths: Vec<u32> = decode_slides(directory.path(), 5)
        .iter()
        .map(|slide| slide.get_size().width)
        .collect();
    assert_eq!(widths, [32, 48, 64, 80, 32]);
}

#[test]
fn any_size_depth_and_alpha_is_shown_in_proportion_over_white() {
    let directory = tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    ImageBuffer::from_pixel(801, 1003, Rgb([0x8080_u16; 3]))
        .save(get_path("1.png"))
        .unwrap();
    RgbaImage::from_pixel(3000, 3000, Rgba([0; 4]))
        .save(get_path("2.png"))
        .unwrap();
    GrayImage::new(1, 1).save(get_path("3.png")).unwrap();
    let slides = decode_slides(directory.path(), 3);
    assert_eq!(slides.len(), 3);
    for (slide, (size, luma)) in
        slides
            .iter()
            .zip([("802x1004", 126), ("1080x1080", 235), ("16x16", 16)])
    {
        assert_eq!(slide.get_size().to_string(), size);
        assert!(
            slide.get_planes()[0]
                .iter()
                .all(|sample| sample.abs_diff(luma) <= 2),
            "{size}"
        );
    }
}

#[test]
fn exif_rotation_is_applied() {
    let directory = tempdir().unwrap();
    let mut encoder = JpegEncoder::new(File::create(directory.path().join("photo.jpg")).unwrap());
    let rotate_clockwise = b"II*\0\x08\0\0\0\x01\0\x12\x01\x03\0\x01\0\0\0\x06\0\0\0\0\0\0\0";
    encoder
        .set_exif_metadata(rotate_clockwise.to_vec())
        .unwrap();
    GrayImage::from_fn(64, 32, |x, _| Luma([if x < 32 { 255 } else { 0 }]))
        .write_with_encoder(encoder)
        .unwrap();
    let slide = &decode_slides(directory.path(), 1)[0];
    assert_eq!(slide.get_size(), PictureSize::new(32, 64));
    let luma = slide.get_planes()[0];
    assert!(luma[31] > 200 && luma[63 * 32] < 50);
}

#[test]
fn an_incompressible_image_is_reduced_to_the_frame_limit() {
    let directory = tempdir().unwrap();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    GrayImage::from_fn(1920, 1080, |_, _| Luma([rng.random()]))
        .save(directory.path().join("noise.png"))
        .unwrap();
    let frames = get_frames(&record_screen(create_settings(directory.path()), 3));
    assert_eq!(decode_frames(&frames).len(), 1);
    assert!(count_bytes(&frames) <= 200_000);
}

#[test]
fn errors_name_the_directory_or_file() {
    let directory = tempdir().unwrap();
    let get_message = |path: &Path| {
        SlideDirectory::open(path, &create_settings(path))
            .err()
            .unwrap()
            .to_string()
    };
    assert!(get_message(&directory.path().join("missing")).contains("missing"));
    assert!(get_message(directory.path()).contains("no PNG, JPEG"));
    fs::write(directory.path().join("broken.png"), "not an image").unwrap();
    assert!(get_message(directory.path()).contains("broken.png"));
}

#[test]
fn a_file_that_becomes_unreadable_is_reported_once_and_the_previous_slide_stays() {
    let directory = tempdir().unwrap();
    for name in ["1.png", "2.png", "3.png"] {
        GrayImage::new(32, 32)
            .save(directory.path().join(name))
            .unwrap();
    }
    let mut source = create_screen(create_settings(directory.path()));
    fs::remove_file(directory.path().join("2.png")).unwrap();
    let results: Vec<_> = (0..30).map(|_| source.encode()).collect();
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 1);
    assert!(
        results[10]
            .as_ref()
            .unwrap_err()
            .to_string()
            .contains("2.png")
    );
    let changes: Vec<_> = results
        .iter()
        .flatten()
        .filter(|capture| capture.change.is_some())
        .collect();
    assert_eq!(changes.len(), 2);
    assert!(changes.iter().all(|capture| capture.frame.is_some()));
}

#[test]
fn every_ordinary_format_is_shown_whatever_its_extension_claims() {
    let directory = tempdir().unwrap();
    let files = [
        ("1.webp", ImageFormat::WebP),
        ("2.jfif", ImageFormat::Jpeg),
        ("3.gif", ImageFormat::Gif),
        ("4.bmp", ImageFormat::Bmp),
        ("5.tif", ImageFormat::Tiff),
        ("6.jpg", ImageFormat::WebP),
    ];
    for (index, (name, format)) in (1..).zip(files) {
        RgbImage::new(16 * index, 32)
            .save_with_format(directory.path().join(name), format)
            .unwrap();
    }
    let slides = decode_slides(directory.path(), 6);
    let widths: Vec<u32> = slides.iter().map(|slide| slide.get_size().width).collect();
    assert_eq!(widths, [16, 32, 48, 64, 80, 96]);
}

#[test]
fn an_unsupported_image_is_a_problem_and_the_others_are_shown() {
    let directory = tempdir().unwrap();
    GrayImage::new(32, 32)
        .save(directory.path().join("1.png"))
        .unwrap();
    fs::write(directory.path().join("2.HEIC"), "photo").unwrap();
    let mut pipeline = create_screen(create_settings(directory.path()));
    assert!(pipeline.encode().unwrap().frame.is_some());
    let problem = pipeline.get_problem().unwrap();
    assert!(
        problem.contains("2.HEIC") && problem.contains("not supported"),
        "{problem}"
    );
}

#[test]
fn a_truncated_image_of_any_format_stays_off_the_air_and_is_a_problem_meanwhile() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(4);
    let image = draw_random_image(&mut rng, 320, 240);
    for name in ["a.jpg", "a.png", "a.webp", "a.gif", "a.bmp", "a.tif"] {
        for percent in [30, 60, 95] {
            let directory = tempdir().unwrap();
            let path = directory.path().join(name);
            image.save(&path).unwrap();
            let mut pipeline = create_screen(create_settings(directory.path()));
            let data = fs::read(&path).unwrap();
            fs::write(&path, &data[..data.len() * percent / 100]).unwrap();
            assert!(pipeline.encode().is_err(), "{percent}% of {name}");
            assert!((0..30).all(|_| pipeline.encode().unwrap().frame.is_none()));
            assert!(pipeline.get_problem().unwrap().contains(name));
        }
    }
}

#[test]
fn a_jpeg_with_padding_or_a_trailer_is_shown() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("1.jpg");
    RgbImage::new(32, 32).save(&path).unwrap();
    let mut data = fs::read(&path).unwrap();
    let table_index = data
        .windows(2)
        .position(|marker| marker == [0xff, 0xdb])
        .unwrap();
    data.splice(table_index..table_index, [0; 8]);
    data.extend(b"the video of a motion photo");
    fs::write(&path, data).unwrap();
    assert_eq!(decode_slides(directory.path(), 1).len(), 1);
}

#[test]
fn an_image_of_too_many_pixels_is_refused_from_its_header() {
    for (width, height) in [(23_000, 23_000), (40_000, 8)] {
        let directory = tempdir().unwrap();
        let file = File::create(directory.path().join("huge.png")).unwrap();
        let mut encoder = png::Encoder::new(file, width, height);
        encoder.set_depth(png::BitDepth::One);
        encoder.set_compression(png::Compression::Fastest);
        let rows = vec![0; (width / 8 * height) as usize];
        encoder
            .write_header()
            .unwrap()
            .write_image_data(&rows)
            .unwrap();
        let settings = create_settings(directory.path());
        let message = SlideDirectory::open(directory.path(), &settings)
            .err()
            .unwrap()
            .to_string();
        assert!(
            message.contains("huge.png") && message.contains(&format!("{width}x{height}")),
            "{message}"
        );
    }
}

/// Draws rectangles of flat color, gradients, stripes and noise, to exercise every prediction mode.
fn draw_random_image(rng: &mut impl Rng, width: u32, height: u32) -> RgbImage {
    let mut image = RgbImage::new(width, height);
    for _ in 0..4 + width * height / 1000 {
        let (color, style): ([u8; 3], u8) = (rng.random(), rng.random_range(0..4));
        let rectangle =
            RgbImage::from_fn(rng.random_range(1..60), rng.random_range(1..60), |x, y| {
                Rgb(color.map(|channel| match style {
                    0 => channel,
                    1 => channel.wrapping_add((x + 2 * y) as u8),
                    2 => 255 * u8::from((x + y * u32::from(channel % 5)) % 11 < 4),
                    _ => channel.saturating_add(rng.random_range(0..60)),
                }))
            });
        image::imageops::replace(
            &mut image,
            &rectangle,
            rng.random_range(-20..width.into()),
            rng.random_range(-20..height.into()),
        );
    }
    image
}

#[test]
fn random_decks_decode_identically_in_two_decoders_and_resemble_their_source() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    let mut delta_frame_count = 0;
    for (width, height) in [
        (16, 400),
        (400, 16),
        (34, 34),
        (250, 190),
        (640, 360),
        (2400, 90),
        (90, 1400),
    ] {
        let directory = tempdir().unwrap();
        let mut image = draw_random_image(&mut rng, width, height);
        for index in 0..8 {
            let (shift_x, shift_y) = (rng.random_range(0..width), rng.random_range(0..height));
            image = RgbImage::from_fn(width, height, |x, y| {
                image[((x + shift_x + y / 24) % width, (y + shift_y) % height)]
            });
            image
                .save(directory.path().join(format!("{index}.png")))
                .unwrap();
        }
        let clip = record_screen(
            ScreenSettings {
                size: PictureSize::new(width, height),
                slide_s: 0.4,
                ..create_settings(directory.path())
            },
            3,
        );
        let psnrs_db: Vec<f64> = clip.iter().filter_map(|entry| entry.psnr_db).collect();
        assert!(
            psnrs_db.iter().all(|&psnr_db| psnr_db > 32.0),
            "{width}x{height}: {psnrs_db:?}"
        );
        let frames = get_frames(&clip);
        assert!(
            decode_with_ffmpeg(&frames) == decode_frames(&frames).concat(),
            "{width}x{height}"
        );
        delta_frame_count += frames
            .iter()
            .filter(|frame| frame.reference_distance == 1)
            .count();
    }
    assert!(delta_frame_count >= 15, "{delta_frame_count} delta frames");
}

#[test]
fn fine_texture_gets_a_finer_quantizer_only_while_its_frame_is_small() {
    let record_texture = |width, height| {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(3);
        let directory = tempdir().unwrap();
        // The first slide is a required keyframe, and the second one is a change.
        for name in ["1.png", "2.png"] {
            GrayImage::from_fn(width, height, |_, _| Luma([rng.random_range(100..140)]))
                .save(directory.path().join(name))
                .unwrap();
        }
        let clip = record_screen(create_settings(directory.path()), 2);
        let psnrs_db: Vec<f64> = clip.iter().filter_map(|entry| entry.psnr_db).collect();
        assert_eq!(psnrs_db.len(), 2);
        (get_frames(&clip), psnrs_db)
    };
    let (_, psnrs_db) = record_texture(320, 240);
    assert!(
        psnrs_db.iter().all(|&psnr_db| psnr_db >= 38.0),
        "{psnrs_db:?}"
    );
    // At 38 dB this picture would take over 100 kB.
    let (frames, _) = record_texture(800, 600);
    let byte_counts: Vec<usize> = frames.iter().map(|frame| frame.data.len()).collect();
    assert!(
        byte_counts.iter().all(|&count| count < 80_000),
        "{byte_counts:?}"
    );
}
