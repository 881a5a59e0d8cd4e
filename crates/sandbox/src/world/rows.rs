//! The table's schema, and frames as Arrow rows.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, BooleanArray, Float32Array, Int32Array, Int64Array, LargeBinaryBuilder, ListArray,
    RecordBatch, StringArray, StringBuilder, TimestampMicrosecondArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, SchemaRef};
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};

use super::{Episode, World, captured_at_micros, picture, site_name};

/// The name of the key column, which is the first.
pub const FRAME_ID: &str = "frame_id";

/// The schema, with every column optional as in a table that PyIceberg makes from Arrow data.
pub fn schema() -> Schema {
    use PrimitiveType::*;
    let scalars = [
        (FRAME_ID, Long),
        ("episode_id", Long),
        ("captured_at", Timestamp),
        ("model", String),
        ("reviewed", Boolean),
        ("outcome", String),
        ("site", String),
        ("robot_id", Int),
        ("notes", String),
        ("video_uri", String),
        ("thumbnail", Binary),
    ];
    let element = NestedField::list_element(scalars.len() as i32 + 2, Float.into(), false);
    let embedding = ("embedding", Type::List(ListType::new(element.into())));
    let columns =
        scalars.map(|(name, scalar)| (name, scalar.into())).into_iter().chain([embedding]);
    let fields =
        columns.zip(1..).map(|((name, kind), id)| NestedField::optional(id, name, kind).into());
    Schema::builder().with_fields(fields).build().expect("a valid schema")
}

static ARROW_SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    Arc::new(iceberg::arrow::schema_to_arrow_schema(&schema()).expect("a valid schema"))
});

type EpisodeFrame = (u64, Arc<Episode>);

impl World {
    /// The rows of some frames. Each `revision` has other labels and notes, and the same vectors.
    pub fn rows(&self, frame_ids: &[u64], revision: u64) -> RecordBatch {
        self.rows_with(frame_ids, revision, None)
    }

    /// The same, with the addresses of `videos` on the web if those are served there.
    pub fn rows_with(&self, frame_ids: &[u64], revision: u64, videos: Option<&str>) -> RecordBatch {
        let mut frames: Vec<EpisodeFrame> = Vec::with_capacity(frame_ids.len());
        for &id in frame_ids {
            let same = frames.last().filter(|(_, episode)| episode.frames.contains(&id));
            let episode = same.map_or_else(|| self.episode_of(id).into(), |last| last.1.clone());
            frames.push((id, episode));
        }
        let (ids, episodes) = (|| frame_ids.iter(), || frames.iter().map(|frame| &frame.1));
        let reviewed = frames.iter().map(|(id, episode)| episode.is_reviewed(*id, revision));
        let times = ids().map(|id| captured_at_micros(*id));
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(ids().map(|id| *id as i64))),
            Arc::new(Int64Array::from_iter_values(episodes().map(|e| e.number as i64))),
            Arc::new(TimestampMicrosecondArray::from_iter_values(times)),
            Arc::new(StringArray::from_iter_values(episodes().map(|e| e.model))),
            Arc::new(reviewed.collect::<BooleanArray>()),
            Arc::new(episodes().map(|e| e.outcome).collect::<StringArray>()),
            Arc::new(StringArray::from_iter_values(episodes().map(|e| site_name(e.site)))),
            Arc::new(Int32Array::from_iter_values(episodes().map(|e| e.robot as i32))),
            notes(&frames, revision),
            video_uris(&frames, videos),
            thumbnails(&frames),
            self.embeddings(&frames),
        ];
        RecordBatch::try_new(ARROW_SCHEMA.clone(), columns).expect("columns that fit the schema")
    }

    fn embeddings(&self, frames: &[EpisodeFrame]) -> ArrayRef {
        let mut values = vec![0.0; frames.len() * self.dimensions()];
        for ((id, episode), out) in frames.iter().zip(values.chunks_exact_mut(self.dimensions())) {
            self.embed(episode, *id, out);
        }
        let Some(DataType::List(element)) = ARROW_SCHEMA.fields().last().map(|f| f.data_type())
        else {
            unreachable!("the embedding is the last column")
        };
        let offsets = OffsetBuffer::from_repeated_length(self.dimensions(), frames.len());
        Arc::new(ListArray::new(
            element.clone(),
            offsets,
            Arc::new(Float32Array::from(values)),
            None,
        ))
    }
}

fn notes(frames: &[EpisodeFrame], revision: u64) -> ArrayRef {
    let (mut column, mut text) = (StringBuilder::new(), String::new());
    for (id, episode) in frames {
        episode.notes(*id, revision, &mut text);
        column.append_value(&text);
    }
    Arc::new(column.finish())
}

fn video_uris(frames: &[EpisodeFrame], videos: Option<&str>) -> ArrayRef {
    let mut column = StringBuilder::new();
    for (id, episode) in frames {
        let (robot, number, frame) = (episode.robot, episode.number, id - episode.frames.start);
        let seconds = frame as f64 / f64::from(picture::FRAMES_A_SECOND);
        match videos {
            Some(url) => write!(column, "{url}/episode-{number:08}.mp4#t={seconds:.3}"),
            None => {
                write!(column, "s3://videos/robot-{robot:03}/episode-{number:08}.mp4#frame={frame}")
            }
        }
        .expect("a write to memory");
        column.append_value("");
    }
    Arc::new(column.finish())
}

fn thumbnails(frames: &[EpisodeFrame]) -> ArrayRef {
    let (mut column, mut png) = (LargeBinaryBuilder::new(), Vec::new());
    for (id, episode) in frames {
        picture::draw(episode, *id, &mut png);
        column.append_value(&png);
    }
    Arc::new(column.finish())
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;

    use super::*;
    use crate::world::VectorModel;

    fn world(seed: u64, dimensions: usize) -> World {
        World::new(seed, dimensions, VectorModel::Gaussian)
    }

    #[test]
    fn a_row_depends_only_on_its_seed_id_and_revision() {
        let all = world(1, 24).rows(&Vec::from_iter(0..700), 0);
        let some = world(1, 24).rows(&[650, 3, 4], 0);
        assert_eq!((some.slice(0, 1), some.slice(1, 2)), (all.slice(650, 1), all.slice(3, 2)));
        assert_ne!(world(2, 24).rows(&[650, 3, 4], 0)["embedding"].as_ref(), &*some["embedding"]);
        let relabelled = world(1, 24).rows(&[650, 3, 4], 1);
        assert_eq!(&relabelled["embedding"], &some["embedding"]);
        assert_ne!(&relabelled["notes"], &some["notes"]);
    }

    #[test]
    fn two_or_three_frames_in_a_hundred_slipped() {
        let ids: Vec<_> = (0..20_000).map(|n| n * 97).collect();
        let rows = world(1, 2).rows(&ids, 0);
        let notes = rows["notes"].as_string::<i32>().iter().flatten();
        assert!((400..600).contains(&notes.filter(|text| text.contains("slipped")).count()));
    }
}
