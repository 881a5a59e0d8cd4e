//! Pictures as an MP4 video. H.264 can hold pixels as they are, so this needs no encoder.

use itertools::iproduct;

/// The side of H.264's blocks, in pixels.
const BLOCK: usize = 16;
/// Constrained Baseline, at level 4.1.
const PROFILE: [u8; 3] = [66, 0xc0, 41];
/// A picture parameter set in which every setting is zero.
const PICTURE_PARAMETERS: [u8; 4] = [0x68, 0xce, 0x38, 0x80];
const PLAIN_BLOCK: usize = 25;
const UNIT_MATRIX: [u32; 9] = [1 << 16, 0, 0, 0, 1 << 16, 0, 0, 0, 1 << 30];

/// The format of a video whose sides are multiples of 16 pixels.
#[derive(Clone, Copy)]
pub struct Video {
    pub width: usize,
    pub height: usize,
    pub frames_a_second: u32,
}

impl Video {
    /// Each of `frames` gives the RGB colour at a column and a row.
    pub fn encode(self, frames: impl Iterator<Item = impl Fn(usize, usize) -> [u8; 3]>) -> Vec<u8> {
        let samples: Vec<_> = frames.enumerate().map(|(at, it)| self.sample(at, it)).collect();
        let kind = atom(b"ftyp", &[b"isom", &[0; 4], b"isomavc1"]);
        let sizes: Vec<_> = samples.iter().map(|sample| sample.len() as u32).collect();
        let index = self.index(&sizes, kind.len() as u32 + 8);
        [kind, atom(b"mdat", &[&samples.concat()]), index].concat()
    }

    /// A key frame, after its length.
    fn sample(self, number: usize, colour_at: impl Fn(usize, usize) -> [u8; 3]) -> Vec<u8> {
        // One slice of intra blocks, with an id that differs from its neighbours'.
        let mut header = format!("1{}10000{}001", code(7), code(number % 2));
        let mut slice = vec![0x65];
        for (top, left) in
            iproduct!((0..self.height).step_by(BLOCK), (0..self.width).step_by(BLOCK))
        {
            slice.extend(packed(&(std::mem::take(&mut header) + &code(PLAIN_BLOCK))));
            for (plane, step) in [(0, 1), (1, 2), (2, 2)] {
                let places = iproduct!((0..BLOCK).step_by(step), (0..BLOCK).step_by(step));
                slice.extend(places.map(|(y, x)| component(plane, colour_at(left + x, top + y))));
            }
        }
        slice.push(0x80);
        [words(&[slice.len() as u32]), slice].concat()
    }

    /// The `moov` box, for samples that follow each other from `offset` on.
    fn index(self, sizes: &[u32], offset: u32) -> Vec<u8> {
        let (count, rate, matrix) = (sizes.len() as u32, self.frames_a_second, words(&UNIT_MATRIX));
        let samples = [
            atom(b"stsd", &[&words(&[0, 1]), &self.description()]),
            atom(b"stts", &[&words(&[0, 1, count, 1])]),
            atom(b"stsc", &[&words(&[0, 1, 1, count, 1])]),
            atom(b"stsz", &[&words(&[0, 0, count]), &words(sizes)]),
            atom(b"stco", &[&words(&[0, 1, offset])]),
        ];
        let in_this_file = atom(b"dref", &[&words(&[0, 1]), &atom(b"url ", &[&words(&[1])])]);
        let contents = [
            atom(b"vmhd", &[&words(&[1, 0, 0])]),
            atom(b"dinf", &[&in_this_file]),
            atom(b"stbl", &[&samples.concat()]),
        ];
        let media = [
            atom(b"mdhd", &[&words(&[0, 0, 0, rate, count, 0x55c4 << 16])]),
            atom(b"hdlr", &[&[0; 8], b"vide", &[0; 13]]),
            atom(b"minf", &[&contents.concat()]),
        ];
        let size = words(&[self.width, self.height].map(|side| (side as u32) << 16));
        let track = [
            atom(b"tkhd", &[&words(&[3, 0, 0, 1, 0, count, 0, 0, 0, 0]), &matrix, &size]),
            atom(b"mdia", &[&media.concat()]),
        ];
        let timing = words(&[0, 0, 0, rate, count, 1 << 16, 1 << 24, 0, 0]);
        let header = atom(b"mvhd", &[&timing, &matrix, &[0; 24], &words(&[2])]);
        atom(b"moov", &[&header, &atom(b"trak", &[&track.concat()])])
    }

    fn description(self) -> Vec<u8> {
        // Frames are shown in the order in which they are stored, and are not cropped.
        let [columns, rows] = [self.width, self.height].map(|side| code(side / BLOCK - 1));
        let settings = packed(&format!("11{}{}0{columns}{rows}11001", code(2), code(1)));
        let sequence = [&[0x67][..], &PROFILE, &settings].concat();
        let first = [0xff, 0xe1, 0, sequence.len() as u8];
        let second = [1, 0, PICTURE_PARAMETERS.len() as u8];
        let decoder =
            atom(b"avcC", &[&[1], &PROFILE, &first, &sequence, &second, &PICTURE_PARAMETERS]);
        let size = (self.width << 16 | self.height) as u32;
        let picture = words(&[0, 1, 0, 0, 0, 0, size, 72 << 16, 72 << 16, 0]);
        atom(b"avc1", &[&picture, &[0, 1], &[0; 32], &[0, 24, 0xff, 0xff], &decoder])
    }
}

/// Y, Cb or Cr by BT.601. None is below 16, so no pixels can look like the start of a unit.
fn component(plane: usize, [red, green, blue]: [u8; 3]) -> u8 {
    let [r, g, b, base] = [[66, 129, 25, 16], [-38, -74, 112, 128], [112, -94, -18, 128]][plane];
    (base + ((r * i32::from(red) + g * i32::from(green) + b * i32::from(blue) + 128) >> 8)) as u8
}

/// The Exp-Golomb code of `number`, as binary digits.
fn code(number: usize) -> String {
    format!("{:01$b}", number + 1, 2 * (number + 1).ilog2() as usize + 1)
}

/// Binary digits as bytes, with zeros to fill the last.
fn packed(digits: &str) -> Vec<u8> {
    let byte = |bits: &[u8]| bits.iter().zip((0..8).rev()).map(|(bit, at)| (bit & 1) << at).sum();
    digits.as_bytes().chunks(8).map(byte).collect()
}

fn words(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_be_bytes()).collect()
}

fn atom(kind: &[u8; 4], parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&words(&[body.len() as u32 + 8])[..], kind, &body].concat()
}
