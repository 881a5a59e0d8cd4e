//! Which rows share a cell.

use arrow::array::ListArray;
use arrow::datatypes::Float32Type;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::ObjectWriter;

use super::*;

const STREAMS: usize = 1000;
const FRAMES: usize = 120;

pub(super) fn bell(rng: &mut Rng, dimensions: usize, size: f32) -> Vec<f32> {
    (0..dimensions).map(|_| (0..12).map(|_| rng.f32() - 0.5).sum::<f32>() * size).collect()
}

pub(super) fn plus(a: &[f32], b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a + b).collect()
}

pub(super) fn array(rows: &[Vec<f32>]) -> ListArray {
    let lists = rows.iter().map(|row| Some(row.iter().map(|&value| Some(value))));
    ListArray::from_iter_primitive::<Float32Type, _, _>(lists)
}

/// The cells that `rows` get when they arrive in `order`, each as indices of `rows`.
fn cells_of(rows: &[Vec<f32>], order: &[usize]) -> Vec<Vec<usize>> {
    let mut builder = VectorBuilder::new(Metric::L2);
    builder.push(&array(&order.iter().map(|&row| rows[row].clone()).collect_vec())).unwrap();
    let (part, numbering) = builder.finish_first(&mut ObjectWriter::default()).unwrap();
    let row_at = |place: u32| order[numbering.arrival_of[place as usize] as usize];
    (0..part.cells() as u32).map(|cell| part.places(cell).map(row_at).collect()).collect()
}

#[test]
fn a_cell_is_one_stream_or_one_odd_frame_in_any_order_of_arrival() {
    let mut rng = Rng::with_seed(1);
    let mut rows = Vec::new();
    for _ in 0..STREAMS {
        let start = bell(&mut rng, 128, 1.0);
        let step = |last: &Vec<f32>| Some(plus(last, &bell(&mut rng, 128, 0.05)));
        rows.extend(std::iter::successors(Some(start), step).take(FRAMES));
    }
    // The faint ones lie no further from their centroids than the ends of the streams do.
    let odd = (0..40).map(|number| number * 25 * FRAMES + 40 + number).collect_vec();
    for (&row, strength) in odd.iter().zip([0.25, 1.0].into_iter().cycle()) {
        rows[row] = plus(&rows[row], &bell(&mut rng, 128, strength));
    }
    for frames_a_turn in [FRAMES, 20, 1] {
        let order = (0..rows.len()).sorted_by_key(|row| row % FRAMES / frames_a_turn).collect_vec();
        let cells = cells_of(&rows, &order);
        assert!(cells.iter().all(|cell| cell.iter().map(|row| row / FRAMES).all_equal()));
        assert!(odd.iter().all(|&row| cells.contains(&vec![row])), "turns of {frames_a_turn}");
        let most = (STREAMS + odd.len()) * 11 / 10;
        assert!(cells.len() < most, "turns of {frames_a_turn}: {} cells", cells.len());
    }
}

/// Their radius is ordinary for the segment, as it is for short vectors among long ones.
#[test]
fn an_odd_frame_of_a_tight_stream_gets_its_own_cell_among_wide_streams() {
    let (mut rng, mut rows) = (Rng::with_seed(2), Vec::new());
    for stream in 0..200 {
        let (start, noise) = (bell(&mut rng, 128, 1.0), if stream % 10 == 0 { 0.05 } else { 0.2 });
        rows.extend((0..FRAMES).map(|_| plus(&start, &bell(&mut rng, 128, noise))));
    }
    let odd = (0..20).map(|number| number * 10 * FRAMES + 40).collect_vec();
    odd.iter().for_each(|&row| rows[row] = plus(&rows[row], &bell(&mut rng, 128, 0.1)));
    let cells = cells_of(&rows, &(0..rows.len()).collect_vec());
    assert!(odd.iter().all(|&row| cells.contains(&vec![row])));
    assert!(cells.len() < 250, "{}", cells.len());
}
