//! Features of real robot clips, from the folder `LAKEPIN_TEST_DATA`.
//!
//! The network timm/resnet18.a1_in1k made them. If `LAKEPIN_TEST_RESNET` names its `model.safetensors`, the
//! rows of its classifier serve as prompts.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int32Type};
use lakepin_segment::vector::values;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

use super::events::Plant;
use crate::math::{add, normalise, plus, unit};
use crate::query::CorpusQuery;
use crate::random::Rng;
use crate::table::{CorpusTable, FRAMES, TableSize};

const CLIPS: &str = "robot-frames/robot-frames.parquet";
const NETWORK: &str = "LAKEPIN_TEST_RESNET";
const FEATURES: usize = 512;

/// Each clip's frames, cut to their first `dimensions`.
fn clips(dimensions: usize) -> Result<Vec<Vec<f32>>> {
    ensure!(dimensions <= FEATURES, "real frames have only {FEATURES} dimensions");
    let folder = std::env::var_os("LAKEPIN_TEST_DATA").context("LAKEPIN_TEST_DATA is not set")?;
    let file = File::open(PathBuf::from(folder).join(CLIPS)).context(CLIPS)?;
    let mut clips = std::collections::BTreeMap::<_, Vec<_>>::new();
    for batch in ParquetRecordBatchReader::try_new(file, 1024)? {
        let batch = batch?;
        let floats = DataType::new_list(DataType::Float32, true);
        let frames = arrow::compute::cast(&batch["embedding"], &floats)?;
        for (row, clip) in batch["clip"].as_primitive::<Int32Type>().values().iter().enumerate() {
            let frame = values(&frames, row).context("a frame has no vector")?;
            clips.entry(*clip).or_default().extend(&frame[..dimensions]);
        }
    }
    Ok(clips.into_values().collect())
}

fn with_prompts(table: CorpusTable) -> Result<CorpusTable> {
    let Some(network) = std::env::var_os(NETWORK) else {
        eprintln!("without {NETWORK}, real frames get no prompts");
        return Ok(table);
    };
    let bytes = std::fs::read(network).context(NETWORK)?;
    let (length, rest) = bytes.split_first_chunk().context(NETWORK)?;
    let (header, tensors) =
        rest.split_at_checked(u64::from_le_bytes(*length) as usize).context(NETWORK)?;
    let header: serde_json::Value = serde_json::from_slice(header)?;
    let [start, end] = serde_json::from_value(header["fc.weight"]["data_offsets"].clone())?;
    let weights: Arc<[f32]> =
        bytemuck::pod_collect_to_vec(tensors.get(start..end).context(NETWORK)?).into();
    let prompt = move |table: &CorpusTable, rng: &mut Rng| {
        let class = rng.pick(weights.as_chunks::<FEATURES>().0);
        CorpusQuery::values(class[..table.size.dimensions].to_vec())
    };
    type Vary = fn(CorpusQuery) -> CorpusQuery;
    let kinds: [(&str, Vary); 4] = [
        ("class: prompt", |query| query),
        ("class: prompt, top 100", |query| CorpusQuery { limit: 100, ..query }),
        ("class: prompt, one an episode", CorpusQuery::one_an_episode),
        ("class: prompt, four models", CorpusQuery::four_models),
    ];
    Ok(kinds.into_iter().fold(table, |table, (name, vary)| {
        let prompt = prompt.clone();
        table.kind(name, move |table, rng| vary(prompt(table, rng)))
    }))
}

/// The clips themselves, whatever rows are asked for. A tenth are held out as new.
pub fn real(size: TableSize) -> Result<CorpusTable> {
    let mut clips = clips(size.dimensions)?;
    size.seed.of("clips", 0).shuffle(&mut clips);
    let (kept, new) = (clips.len() - clips.len() / 10, clips.len() / 10);
    let lengths = Vec::from_iter(clips[..kept].iter().map(|clip| clip.len() / size.dimensions));
    let frames =
        move |clip: usize| clips[if clip < kept { clip } else { kept + clip % new }].clone();
    let size = TableSize { rows: lengths.iter().sum(), ..size };
    with_prompts(CorpusTable::uneven(size, |clip| lengths[clip], frames))
}

/// Each episode blends four clips, which run there and back. Events are differences of real frames.
pub fn blends(size: TableSize) -> Result<CorpusTable> {
    let (mut clips, dimensions) = (clips(size.dimensions)?, size.dimensions);
    clips.iter_mut().flat_map(|clip| clip.chunks_mut(dimensions)).for_each(normalise);
    let firsts = Vec::from_iter(clips.iter().map(|clip| clip[..dimensions].to_vec()));
    let table = CorpusTable::new(size, FRAMES, move |_, rng, rows| {
        for _ in 0..4 {
            let (clip, start) = (rng.pick(&clips), rng.below(1000));
            let (frames, weight) = (clip.len() / dimensions, (0.001 + rng.exponential()).powf(1.2));
            for (step, row) in (start..).zip(rows.chunks_mut(dimensions)) {
                let frame = (2 * (step % (2 * frames)) + 1).abs_diff(2 * frames) / 2;
                add(row, weight, &clip[frame * dimensions..]);
            }
        }
        rows.chunks_mut(dimensions).for_each(normalise);
    });
    with_prompts(table.planted(Plant::new("6 frames of 0.6", vec![0.6; 6]), |_, rng| {
        let (early, late) = firsts.split_at(firsts.len() / 2);
        unit(plus(rng.pick(early).clone(), -1.0, rng.pick::<Vec<f32>>(late)))
    }))
}
