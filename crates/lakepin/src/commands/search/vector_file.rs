//! Query vectors from JSON or from NumPy's format.

use anyhow::{Context, bail, ensure};
use npyz::half::f16;
use npyz::{NpyFile, Order};

const NPY_MAGIC: &[u8] = b"\x93NUMPY";

/// `source` is a JSON array, a file's name, or `-` for standard input.
pub fn read(source: &str) -> anyhow::Result<Vec<f32>> {
    if source.trim_start().starts_with('[') {
        return parse(source.as_bytes());
    }
    parse(&super::read_input(source.as_ref()).context(source.to_owned())?)
}

pub fn is_npy(bytes: &[u8]) -> bool {
    bytes.starts_with(NPY_MAGIC)
}

/// The rows of a `.npy` file.
pub fn parse_matrix(bytes: &[u8]) -> anyhow::Result<Vec<Vec<f32>>> {
    let file = NpyFile::new(bytes)?;
    let (rows, columns) = match *file.shape() {
        [columns @ (1..)] => (1, columns as usize),
        [rows, columns @ (1..)] => (rows as usize, columns as usize),
        ref shape => bail!("its shape is {shape:?}, which is not a matrix with a vector a row"),
    };
    let (row_step, step) = if file.order() == Order::C { (columns, 1) } else { (1, rows) };
    let values = npy_values(bytes)?;
    ensure!(Some(values.len()) == rows.checked_mul(columns), "its values do not fill its shape");
    let row = |row| {
        let vector = (0..columns).map(|column| values[row * row_step + column * step]).collect();
        finite(vector).with_context(|| format!("row {row}, counted from 0"))
    };
    (0..rows).map(row).collect()
}

fn parse(bytes: &[u8]) -> anyhow::Result<Vec<f32>> {
    finite(if is_npy(bytes) {
        let shape = NpyFile::new(bytes)?.shape().to_vec();
        ensure!(
            shape.iter().filter(|len| **len != 1).count() <= 1,
            "its shape is {shape:?}, which is not one vector: give a matrix to --batch"
        );
        npy_values(bytes)?
    } else if let Ok([batch_of_one]) = serde_json::from_slice::<[Vec<f32>; 1]>(bytes) {
        batch_of_one
    } else {
        serde_json::from_slice(bytes).context("it is neither .npy nor a JSON array of numbers")?
    })
}

fn finite(values: Vec<f32>) -> anyhow::Result<Vec<f32>> {
    ensure!(
        values.iter().all(|value| value.is_finite()),
        "it holds a value that is not a finite float"
    );
    Ok(values)
}

fn npy_values(bytes: &[u8]) -> anyhow::Result<Vec<f32>> {
    let file = NpyFile::new(bytes)?;
    let dtype = file.dtype().descr();
    let values: std::io::Result<Vec<f32>> = if let Ok(singles) = NpyFile::new(bytes)?.data::<f32>()
    {
        singles.collect()
    } else if let Ok(doubles) = NpyFile::new(bytes)?.data::<f64>() {
        doubles.map(|value| Ok(value? as f32)).collect()
    } else if let Ok(halves) = file.data::<f16>() {
        halves.map(|value| Ok(value?.into())).collect()
    } else {
        bail!("its type is {dtype}, not float16, float32 or float64");
    };
    Ok(values?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn npy(dtype: &str, shape: &str, data: &[u8]) -> Vec<u8> {
        let header =
            format!("{{'descr': '{dtype}', 'fortran_order': False, 'shape': {shape}, }}\n");
        [NPY_MAGIC, &[1, 0, header.len() as u8, 0], header.as_bytes(), data].concat()
    }

    #[test]
    fn one_vector_of_any_float_type_is_read_and_nothing_else() {
        let singles = [1.5_f32, -2.0].map(f32::to_le_bytes).concat();
        for good in [
            b"[1.5, -2]".to_vec(),
            b"[[1.5, -2]]".to_vec(),
            npy("<f4", "(2,)", &singles),
            npy(">f8", "(1, 2)", &[1.5_f64, -2.0].map(f64::to_be_bytes).concat()),
            npy("<f2", "(2,)", &[0x00, 0x3e, 0x00, 0xc0]),
        ] {
            assert_eq!(parse(&good).unwrap(), [1.5, -2.0]);
        }
        for bad in [
            b"[1e300]".to_vec(),
            b"[[1], [2]]".to_vec(),
            npy("<f4", "(2, 2)", &singles.repeat(2)),
            npy("<f4", "(99999999999,)", &singles),
            npy("<i4", "(2,)", &singles),
        ] {
            assert!(parse(&bad).is_err());
        }
    }
}
