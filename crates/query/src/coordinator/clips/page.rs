//! Makes a page of hits of some clips.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StructArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use arrow::error::ArrowError;
use iceberg::arrow::type_to_arrow_type;
use iceberg::spec::Type;
use lakepin_segment::filter::Key;
use lakepin_segment::filter::bound::{NANOS_PER_DAY, NANOS_PER_MICRO, float_of_rank};

use crate::api::{ClipBounds, Hit};
use crate::coordinator::fetched::Located;
use crate::coordinator::page::{HitPage, Rest, hit};
use crate::coordinator::rows::RowFetcher;
use crate::failure::Result;

/// The clips' first rows, and their bounds as a column.
pub type ClipPage = (HitPage, ArrayRef);

pub struct FoundClip {
    pub first: Located,
    /// The keys of `order` at its two ends.
    pub bounds: [i128; 2],
    pub score: Option<f64>,
}

/// Fetches the `select`ed fields of the first rows. The column `order` has this `kind`.
pub async fn page_of(
    clips: Vec<FoundClip>,
    fetcher: RowFetcher<'_>,
    select: &[i32],
    kind: &Type,
    rest: Rest,
) -> Result<ClipPage> {
    let hits = clips.iter().map(|clip| {
        let [start, end] = clip.bounds.map(|value| Key::Number(value).to_json(kind));
        Hit {
            clip: Some(ClipBounds { start, end }.into()),
            ..hit(clip.first.0.clone(), clip.score)
        }
    });
    let (hits, firsts) = (hits.collect(), clips.iter().map(|clip| clip.first.clone()).collect());
    let page = fetcher.fetch(firsts, select.to_vec()).await?.page(hits, select, rest)?;
    Ok((page, bounds_as_arrow(&clips, kind)?))
}

/// A struct of `start` and `end`, which have the `kind` of the column `order`.
fn bounds_as_arrow(clips: &[FoundClip], kind: &Type) -> std::result::Result<ArrayRef, ArrowError> {
    let kind =
        type_to_arrow_type(kind).map_err(|cause| ArrowError::CastError(cause.to_string()))?;
    let side = |at: usize| {
        let keys = clips.iter().map(|clip| clip.bounds[at]);
        let unit = match kind {
            DataType::Float32 | DataType::Float64 => {
                return cast(&Float64Array::from_iter_values(keys.map(float_of_rank)), &kind);
            }
            DataType::Decimal128(..) => {
                return Ok(Arc::new(
                    Decimal128Array::from_iter_values(keys).with_data_type(kind.clone()),
                ) as _);
            }
            DataType::Date32 => NANOS_PER_DAY,
            DataType::Time64(_) | DataType::Timestamp(TimeUnit::Microsecond, _) => NANOS_PER_MICRO,
            _ => 1,
        };
        cast(&Int64Array::from_iter_values(keys.map(|key| (key / unit) as i64)), &kind)
    };
    Ok(Arc::new(StructArray::try_from(vec![("start", side(0)?), ("end", side(1)?)])?))
}
