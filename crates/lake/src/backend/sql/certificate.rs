//! The fields that X.509 certificates of every version have, as RFC 5280 lays them out in 4.1.

use std::ops::RangeInclusive;

use der::asn1::{AnyRef, BitStringRef, GeneralizedTime, UtcTime};
use der::{Decode, ErrorKind, Reader, SliceReader};

/// The first byte of the field `version`, which version 1 leaves out.
const VERSION_TAG: u8 = 0xa0;
/// The identifier 2.5.4.3.
const COMMON_NAME: &[u8] = &[6, 3, 0x55, 4, 3];
/// The first byte of the field `extensions`.
const EXTENSIONS_TAG: u8 = 0xa3;
/// The identifier 2.5.29.19.
const BASIC_CONSTRAINTS: &[u8] = &[6, 3, 0x55, 0x1d, 0x13];
/// The identifier 2.5.29.15.
const KEY_USAGE: &[u8] = &[6, 3, 0x55, 0x1d, 0x0f];
/// The bit `keyCertSign` of that.
const SIGNS_CERTIFICATES: usize = 5;
/// The identifier 2.5.29.17.
const OTHER_NAMES: &[u8] = &[6, 3, 0x55, 0x1d, 0x11];
/// The identifier 2.5.29.37.
const PURPOSES: &[u8] = &[6, 3, 0x55, 0x1d, 0x25];
/// The identifier 1.3.6.1.5.5.7.3.1.
const SERVER_PURPOSE: &[u8] = &[6, 8, 0x2b, 6, 1, 5, 5, 7, 3, 1];
/// The identifier 2.5.29.30.
const NAME_CONSTRAINTS: &[u8] = &[6, 3, 0x55, 0x1d, 0x1e];
/// The identifiers 2.5.29.31 to 33, 36 and 54. libpq knows them, but checks no policies, nor lists of
/// revoked certificates that it was not given.
const IGNORED: [&[u8]; 5] = [
    &[6, 3, 0x55, 0x1d, 31],
    &[6, 3, 0x55, 0x1d, 32],
    &[6, 3, 0x55, 0x1d, 33],
    &[6, 3, 0x55, 0x1d, 36],
    &[6, 3, 0x55, 0x1d, 54],
];
const TRUE: &[u8] = &[1, 1, 0xff];

/// Its names and its key are in DER.
#[derive(Clone)]
pub struct Certificate<'a> {
    pub is_version_1: bool,
    pub issuer: &'a [u8],
    /// In seconds since 1970.
    pub validity: RangeInclusive<u64>,
    pub subject: &'a [u8],
    pub key: &'a [u8],
    pub signed: &'a [u8],
    pub signature: &'a [u8],
    extensions: Option<&'a [u8]>,
}

impl<'a> Certificate<'a> {
    pub fn parse(der: &'a [u8]) -> der::Result<Self> {
        let [signed, _, signature] = exactly(&parts_of(der)?)?;
        let fields = parts_of(signed)?;
        let is_version_1 = fields.first().is_some_and(|field| field[0] != VERSION_TAG);
        let common = if is_version_1 { &fields } else { fields.get(1..7).unwrap_or_default() };
        let [_, _, issuer, validity, subject, key] = exactly(common)?;
        let [start, end] = exactly(&parts_of(validity)?)?;
        let validity = seconds(start)?..=seconds(end)?;
        let signature = BitStringRef::from_der(signature)?.raw_bytes();
        let extensions = fields.last().copied().filter(|field| field[0] == EXTENSIONS_TAG);
        Ok(Self { is_version_1, issuer, validity, subject, key, signed, signature, extensions })
    }

    /// Whether it may sign others. One without basic constraints may if it is a root.
    pub fn is_authority(&self) -> der::Result<bool> {
        Ok(match self.extension(BASIC_CONSTRAINTS)? {
            Some(value) => parts_of(AnyRef::from_der(value)?.value())?.first() == Some(&TRUE),
            None => self.subject == self.issuer,
        })
    }

    /// Whether its key is meant to sign others. One that lists no uses is good for all.
    pub fn has_signing_key(&self) -> der::Result<bool> {
        let Some(value) = self.extension(KEY_USAGE)? else { return Ok(true) };
        let uses = BitStringRef::from_der(AnyRef::from_der(value)?.value())?;
        Ok(uses.bits().nth(SIGNS_CERTIFICATES) == Some(true))
    }

    /// Whether so many `authorities` may lie between it and a server's certificate.
    pub fn allows_below(&self, authorities: usize) -> der::Result<bool> {
        let Some(value) = self.extension(BASIC_CONSTRAINTS)? else { return Ok(true) };
        Ok(match parts_of(AnyRef::from_der(value)?.value())?.get(1) {
            Some(most) => authorities as u64 <= u64::from_der(most)?,
            None => true,
        })
    }

    /// Whether a server may use it. One that lists no purposes is good for all.
    pub fn is_for_servers(&self) -> der::Result<bool> {
        Ok(match self.extension(PURPOSES)? {
            Some(value) => parts_of(AnyRef::from_der(value)?.value())?.contains(&SERVER_PURPOSE),
            None => true,
        })
    }

    /// Whether it lists its hosts, so that its common name does not count.
    pub fn lists_names(&self) -> der::Result<bool> {
        Ok(self.extension(OTHER_NAMES)?.is_some())
    }

    /// Whether it has a critical extension that nothing here checks. The caller sees to name constraints.
    pub fn has_unknown_demands(&self) -> der::Result<bool> {
        let known = [BASIC_CONSTRAINTS, KEY_USAGE, OTHER_NAMES, PURPOSES, NAME_CONSTRAINTS];
        let known = [known, IGNORED].concat();
        let is_unknown =
            |it: &Vec<&[u8]>| matches!(it[..], [name, TRUE, _] if !known.contains(&name));
        Ok(self.extensions()?.iter().any(is_unknown))
    }

    /// Whether it has a critical extension that libpq knows and ignores, such as a policy.
    pub fn has_ignored_demands(&self) -> der::Result<bool> {
        let is_ignored =
            |it: &Vec<&[u8]>| matches!(it[..], [name, TRUE, _] if IGNORED.contains(&name));
        Ok(self.extensions()?.iter().any(is_ignored))
    }

    /// The parts of each.
    fn extensions(&self) -> der::Result<Vec<Vec<&'a [u8]>>> {
        let list = self.extensions.map(|field| parts_of(AnyRef::from_der(field)?.value()));
        list.transpose()?.unwrap_or_default().into_iter().map(parts_of).collect()
    }

    fn extension(&self, identifier: &[u8]) -> der::Result<Option<&'a [u8]>> {
        for extension in self.extensions()? {
            if let [found, .., value] = extension[..]
                && found == identifier
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    /// The first one in its subject.
    pub fn common_name(&self) -> Option<&'a str> {
        for set in parts_of(self.subject).ok()? {
            for attribute in parts_of(set).ok()? {
                if let [COMMON_NAME, name] = parts_of(attribute).ok()?[..] {
                    return str::from_utf8(AnyRef::from_der(name).ok()?.value()).ok();
                }
            }
        }
        None
    }
}

/// The members of a sequence or a set, each with its tag and length.
fn parts_of(der: &[u8]) -> der::Result<Vec<&[u8]>> {
    let (mut reader, mut parts) = (SliceReader::new(AnyRef::from_der(der)?.value())?, Vec::new());
    while !reader.is_finished() {
        parts.push(reader.tlv_bytes()?);
    }
    Ok(parts)
}

fn exactly<'a, const N: usize>(parts: &[&'a [u8]]) -> der::Result<[&'a [u8]; N]> {
    parts.try_into().map_err(|_| ErrorKind::Failed.into())
}

fn seconds(time: &[u8]) -> der::Result<u64> {
    let short = UtcTime::from_der(time).map(|time| time.to_unix_duration());
    let long = |_| GeneralizedTime::from_der(time).map(|time| time.to_unix_duration());
    Ok(short.or_else(long)?.as_secs())
}
