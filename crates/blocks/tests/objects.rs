//! Checksums and headers.

use bytes::Bytes;
use lakepin_blocks::{
    Block, Error, FORMAT_VERSION, ObjectId, ObjectRef, ObjectWriter, Reads, to_bytes,
};

fn stored(object: &Bytes, block: Block) -> Bytes {
    object.slice(block.range().start as usize..block.range().end as usize)
}

#[test]
fn every_flipped_bit_and_every_cut_is_caught() {
    let mut writer = ObjectWriter::default();
    let blocks = [writer.block(b""), writer.block(b"some payload")];
    let (object, bytes) = writer.finish(&());
    assert_eq!(blocks[1].verify(object.id, stored(&bytes, blocks[1])).unwrap(), "some payload");
    assert_eq!(object.verify_whole(&bytes), Ok(()));
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let damaged = Bytes::from(damaged);
        assert!(object.verify_whole(&damaged).is_err());
        for block in [blocks[0], blocks[1], object.header] {
            let is_hit = block.range().contains(&(bit as u64 / 8));
            assert_eq!(block.verify(object.id, stored(&damaged, block)).is_err(), is_hit);
        }
    }
    for len in 0..blocks[1].len as usize {
        assert!(blocks[1].verify(object.id, stored(&bytes, blocks[1]).slice(..len)).is_err());
    }
}

#[test]
fn an_object_that_was_taken_out_in_pieces_is_whole() {
    let (mut writer, mut pieces) = (ObjectWriter::default(), Vec::new());
    for length in 0..100 {
        writer.block(&vec![length; length.into()]);
        pieces.extend(writer.take_start(1_000));
    }
    let (object, rest) = writer.finish(&());
    assert_eq!(pieces.len(), 5);
    assert_eq!(object.verify_whole(&[pieces.concat(), rest.into()].concat().into()), Ok(()));
}

#[test]
fn a_right_block_in_a_wrong_place_fails() {
    let mut writer = ObjectWriter::named(ObjectId([1; 16]));
    let (first, second) = (writer.block(b"same"), writer.block(b"same"));
    let (object, bytes) = writer.finish(&());
    assert!(second.verify(object.id, stored(&bytes, first)).is_err());
    assert!(first.verify(ObjectId([2; 16]), stored(&bytes, first)).is_err());
}

#[test]
fn a_later_format_is_named() {
    let mut writer = ObjectWriter::default();
    let header = writer.block(&to_bytes(&(FORMAT_VERSION + 1, "unknown")));
    let (object, bytes) = writer.finish(&());
    let reads = Reads::of_objects([(object.id, bytes)]);
    assert_eq!(reads.header(object), Ok(()));
    let later = ObjectRef { id: object.id, header };
    let refusal = Error::Format { kind: "body", found: FORMAT_VERSION + 1, known: 4 };
    assert_eq!(reads.header::<()>(later), Err(refusal));
}

#[test]
fn names_round_trip_as_text() {
    for id in [ObjectId([0; 16]), ObjectId::random()] {
        assert_eq!(id.to_string().len(), 32);
        assert_eq!(id.to_string().parse(), Ok(id));
    }
}
