//! A frame's thumbnail: an arm that takes an object from a table, and may drop it.

use std::ops::Range;

use super::labels::Episode;
use super::mp4::Video;
use super::words::COLOURS;

const WIDTH: usize = 32;
const HEIGHT: usize = 24;
const TABLE_TOP: usize = 19;
const OBJECT_SIZE: usize = 4;
const PIXELS_PER_BYTE: usize = 4;
const VIDEO_SCALE: usize = 8;
pub const FRAMES_A_SECOND: u32 = 30;

/// The palette's entries. The wall is entry 0.
#[derive(Clone, Copy)]
enum Ink {
    Table = 1,
    Arm,
    Object,
}

struct Canvas([[u8; WIDTH / PIXELS_PER_BYTE]; HEIGHT]);

impl Canvas {
    fn entry(&self, column: usize, row: usize) -> usize {
        let shift = 6 - 2 * (column % PIXELS_PER_BYTE);
        usize::from(self.0[row][column / PIXELS_PER_BYTE] >> shift & 3)
    }

    fn fill(&mut self, ink: Ink, columns: Range<usize>, rows: Range<usize>) {
        for row in &mut self.0[rows] {
            for column in columns.clone() {
                let shift = 6 - 2 * (column % PIXELS_PER_BYTE);
                let byte = &mut row[column / PIXELS_PER_BYTE];
                *byte = *byte & !(3 << shift) | (ink as u8) << shift;
            }
        }
    }
}

/// Overwrites `out` with a PNG.
pub fn draw(episode: &Episode, frame_id: u64, out: &mut Vec<u8>) {
    out.clear();
    encode(&canvas(episode, frame_id), palette(episode).as_flattened(), out)
        .expect("a valid picture, written to memory");
}

/// All frames of an episode, enlarged, as an MP4 video.
pub fn film(episode: &Episode) -> Vec<u8> {
    let (width, height, palette) = (WIDTH * VIDEO_SCALE, HEIGHT * VIDEO_SCALE, palette(episode));
    let frames = episode.frames.clone().map(|frame_id| {
        let canvas = canvas(episode, frame_id);
        move |column, row| palette[canvas.entry(column / VIDEO_SCALE, row / VIDEO_SCALE)]
    });
    Video { width, height, frames_a_second: FRAMES_A_SECOND }.encode(frames)
}

fn canvas(episode: &Episode, frame_id: u64) -> Canvas {
    let progress = (frame_id - episode.frames.start) as f32
        / (episode.frames.end - episode.frames.start) as f32;
    let resting_top = TABLE_TOP - OBJECT_SIZE;
    let grip_top = resting_top - ((progress - 0.5).abs() * 24.0) as usize;
    let object_left = 3 + (episode.number % 22) as usize;
    let has_slipped = !episode.slip.is_empty() && frame_id >= episode.slip.start;
    let object_top = if progress < 0.5 || has_slipped { resting_top } else { grip_top };

    let mut canvas = Canvas(Default::default());
    canvas.0[TABLE_TOP..].fill([0x55 * Ink::Table as u8; _]);
    let (left, right) = (object_left - 1, object_left + OBJECT_SIZE);
    canvas.fill(Ink::Arm, left + 2..right - 1, 0..grip_top - 2);
    canvas.fill(Ink::Arm, left..right + 1, grip_top - 2..grip_top - 1);
    for finger in [left, right] {
        canvas.fill(Ink::Arm, finger..finger + 1, grip_top - 1..grip_top + 2);
    }
    canvas.fill(Ink::Object, object_left..right, object_top..object_top + OBJECT_SIZE);
    canvas
}

fn palette(episode: &Episode) -> [[u8; 3]; 4] {
    let tint = |base: u64, salt: u64| (base + episode.scene * salt % 48) as u8;
    let wall = [tint(190, 7), tint(195, 11), tint(200, 13)];
    let table = [tint(120, 17), tint(90, 19), tint(60, 23)];
    [wall, table, [50, 55, 65], COLOURS[episode.colour].1]
}

fn encode(canvas: &Canvas, palette: &[u8], out: &mut Vec<u8>) -> Result<(), png::EncodingError> {
    let mut encoder = png::Encoder::new(out, WIDTH as u32, HEIGHT as u32);
    encoder.set_color(png::ColorType::Indexed);
    encoder.set_depth(png::BitDepth::Two);
    encoder.set_palette(palette);
    encoder.set_compression(png::Compression::NoCompression);
    let mut writer = encoder.write_header()?;
    writer.write_image_data(canvas.0.as_flattened())?;
    writer.finish()
}
