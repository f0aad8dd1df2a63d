//! Prints the size, PSNR and time of each page of a deck, and can save the decoded pages.
//!
//! Usage: `measure_deck DECK [OUTPUT_DIRECTORY]`

use std::path::PathBuf;
use std::time::Instant;

use lectern_codec::{PictureSize, VideoDecoder, compute_psnr};
use lectern_deck::{Document, encode_page};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut paths = std::env::args_os().skip(1).map(PathBuf::from);
    let document = Document::open(&paths.next().ok_or("expected the path of a deck")?)?;
    let output_directory = paths.next();
    let mut sums = [0.0; 5];
    println!("page\tkB\tpreview kB\tdB\trender ms\tencode ms");
    for index in 0..document.get_page_count() {
        let start = Instant::now();
        let page = document.render_page(index, PictureSize::FULL_HD)?;
        let render_time = start.elapsed();
        let encoded = encode_page(&page.picture, 2000);
        let encode_time = start.elapsed() - render_time;
        let decoded = VideoDecoder::new()?.decode(&encoded.data)?;
        let values = [
            encoded.data.len() as f64 / 1e3,
            encoded.preview.map_or(0, |data| data.len()) as f64 / 1e3,
            compute_psnr(&page.picture, &decoded),
            render_time.as_secs_f64() * 1e3,
            encode_time.as_secs_f64() * 1e3,
        ];
        sums = std::array::from_fn(|column| sums[column] + values[column]);
        println!(
            "{}\t{}\t{}",
            index + 1,
            format_row(values),
            page.warning.unwrap_or_default()
        );
        if let Some(directory) = &output_directory {
            let PictureSize { width, height } = decoded.get_size();
            let path = directory.join(format!("{}.png", index + 1));
            image::save_buffer(
                path,
                &decoded.to_rgb(),
                width,
                height,
                image::ColorType::Rgb8,
            )?;
        }
    }
    let page_count = document.get_page_count() as f64;
    println!("mean\t{}", format_row(sums.map(|sum| sum / page_count)));
    Ok(())
}

fn format_row(values: [f64; 5]) -> String {
    values.map(|value| format!("{value:.1}")).join("\t")
}
