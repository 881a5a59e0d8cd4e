//! Thrift calls with values of any shape. A table that is read and written back so keeps the fields
//! of every version of Hive, which types generated from one version would drop.

use std::collections::BTreeMap;
use std::io::{self, BufReader, BufWriter};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use thrift::protocol::{
    TBinaryInputProtocol, TBinaryOutputProtocol, TFieldIdentifier, TInputProtocol, TListIdentifier,
    TMapIdentifier, TMessageIdentifier, TMessageType, TOutputProtocol, TStructIdentifier, TType,
};
use thrift::{ProtocolErrorKind, Result, new_protocol_error};

use crate::Properties;

const CONNECT_LIMIT: Duration = Duration::from_secs(3);
pub const SILENCE_LIMIT: Duration = Duration::from_secs(10);
const MAX_DEPTH: u8 = 32;

#[derive(Debug, Clone, PartialEq)]
pub enum ThriftValue {
    Bool(bool),
    I8(i8),
    I16(i16),
    I32(i32),
    I64(i64),
    Double(f64),
    /// A string or binary.
    Bytes(Vec<u8>),
    /// Fields by their numbers.
    Struct(BTreeMap<i16, ThriftValue>),
    /// A list or a set, which differ only in the first of these types, and the type of its items.
    Items(TType, TType, Vec<ThriftValue>),
    Map(TType, TType, Vec<(ThriftValue, ThriftValue)>),
}

impl ThriftValue {
    pub fn fields(fields: impl IntoIterator<Item = (i16, Self)>) -> Self {
        Self::Struct(fields.into_iter().collect())
    }

    pub fn list(item: TType, items: impl IntoIterator<Item = Self>) -> Self {
        Self::Items(TType::List, item, items.into_iter().collect())
    }

    pub fn field(&self, number: i16) -> Option<&Self> {
        if let Self::Struct(fields) = self { fields.get(&number) } else { None }
    }

    pub fn with_field(mut self, number: i16, value: Self) -> Self {
        if let Self::Struct(fields) = &mut self {
            fields.insert(number, value);
        }
        self
    }

    pub fn text(&self) -> Option<&str> {
        if let Self::Bytes(bytes) = self { str::from_utf8(bytes).ok() } else { None }
    }

    pub fn items(&self) -> &[Self] {
        if let Self::Items(_, _, items) = self { items } else { &[] }
    }

    pub fn properties(&self) -> Properties {
        let Self::Map(_, _, entries) = self else { return Properties::new() };
        let owned = |value: &Self| value.text().map(str::to_owned);
        entries.iter().filter_map(|(key, value)| owned(key).zip(owned(value))).collect()
    }

    fn kind(&self) -> TType {
        match self {
            Self::Bool(_) => TType::Bool,
            Self::I8(_) => TType::I08,
            Self::I16(_) => TType::I16,
            Self::I32(_) => TType::I32,
            Self::I64(_) => TType::I64,
            Self::Double(_) => TType::Double,
            Self::Bytes(_) => TType::String,
            Self::Struct(_) => TType::Struct,
            Self::Items(kind, ..) => *kind,
            Self::Map(..) => TType::Map,
        }
    }

    /// The binary protocol has no bytes for the start of a struct, or for the end of anything.
    fn write(&self, to: &mut impl TOutputProtocol) -> Result<()> {
        match self {
            Self::Bool(value) => to.write_bool(*value),
            Self::I8(value) => to.write_i8(*value),
            Self::I16(value) => to.write_i16(*value),
            Self::I32(value) => to.write_i32(*value),
            Self::I64(value) => to.write_i64(*value),
            Self::Double(value) => to.write_double(*value),
            Self::Bytes(value) => to.write_bytes(value),
            Self::Struct(fields) => {
                to.write_struct_begin(&TStructIdentifier::new(""))?;
                for (number, value) in fields {
                    to.write_field_begin(&TFieldIdentifier::new("", value.kind(), *number))?;
                    value.write(to)?;
                }
                to.write_field_stop()
            }
            Self::Items(_, item, items) => {
                to.write_list_begin(&TListIdentifier::new(*item, items.len() as i32))?;
                items.iter().try_for_each(|item| item.write(to))
            }
            Self::Map(key, value, entries) => {
                to.write_map_begin(&TMapIdentifier::new(*key, *value, entries.len() as i32))?;
                entries.iter().try_for_each(|(key, value)| key.write(to).and(value.write(to)))
            }
        }
    }

    fn read(from: &mut impl TInputProtocol, kind: TType, depth: u8) -> Result<Self> {
        let invalid = |what| new_protocol_error(ProtocolErrorKind::InvalidData, what);
        let depth = depth.checked_sub(1).ok_or_else(|| invalid("a reply is nested too deeply"))?;
        Ok(match kind {
            TType::Bool => Self::Bool(from.read_bool()?),
            TType::I08 => Self::I8(from.read_i8()?),
            TType::I16 => Self::I16(from.read_i16()?),
            TType::I32 => Self::I32(from.read_i32()?),
            TType::I64 => Self::I64(from.read_i64()?),
            TType::Double => Self::Double(from.read_double()?),
            TType::String => Self::Bytes(from.read_bytes()?),
            TType::Struct => {
                let mut fields = BTreeMap::new();
                loop {
                    let TFieldIdentifier { field_type, id, .. } = from.read_field_begin()?;
                    if field_type == TType::Stop {
                        break Self::Struct(fields);
                    }
                    fields.insert(id.unwrap_or_default(), Self::read(from, field_type, depth)?);
                }
            }
            TType::List | TType::Set => {
                let TListIdentifier { element_type: item, size } = from.read_list_begin()?;
                let items = (0..size).map(|_| Self::read(from, item, depth));
                Self::Items(kind, item, items.collect::<Result<_>>()?)
            }
            TType::Map => {
                let head = from.read_map_begin()?;
                let [key, value] =
                    [head.key_type, head.value_type].map(|t| t.unwrap_or(TType::Stop));
                let entries = (0..head.size)
                    .map(|_| Ok((Self::read(from, key, depth)?, Self::read(from, value, depth)?)));
                Self::Map(key, value, entries.collect::<Result<_>>()?)
            }
            _ => return Err(invalid("a reply holds an unknown type")),
        })
    }
}

impl From<&str> for ThriftValue {
    fn from(text: &str) -> Self {
        Self::Bytes(text.into())
    }
}

impl From<Properties> for ThriftValue {
    fn from(properties: Properties) -> Self {
        let entries = properties.iter().map(|(key, value)| ((&**key).into(), (&**value).into()));
        Self::Map(TType::String, TType::String, entries.collect())
    }
}

/// What a call gave.
pub enum ThriftReply {
    /// Its result, which is an empty struct if it has none.
    Result(ThriftValue),
    /// The exception with this number in the call's declaration, and its message.
    Exception(i16, String),
}

/// A blocking connection, with the binary protocol and no framing.
pub struct Connection {
    input: TBinaryInputProtocol<BufReader<TcpStream>>,
    output: TBinaryOutputProtocol<BufWriter<TcpStream>>,
    socket: TcpStream,
    /// Whether the metastore at its other end refuses a stale swap, once that has been tried.
    pub checks_swaps: Option<bool>,
    pub opened_at: std::time::Instant,
}

impl Connection {
    /// Connects to `server`, which is `host:port`.
    pub fn open(server: &str) -> Result<Self> {
        let mut socket = Err(io::Error::other("its name has no address"));
        for address in server.to_socket_addrs().into_iter().flatten() {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_LIMIT));
        }
        let socket = socket?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(SILENCE_LIMIT))?;
        socket.set_write_timeout(Some(SILENCE_LIMIT))?;
        Ok(Self {
            input: TBinaryInputProtocol::new(BufReader::new(socket.try_clone()?), true),
            output: TBinaryOutputProtocol::new(BufWriter::new(socket.try_clone()?), true),
            socket,
            checks_swaps: None,
            opened_at: std::time::Instant::now(),
        })
    }

    /// From now on, waits this long for a reply.
    pub fn wait_for(&self, limit: Duration) -> Result<()> {
        Ok(self.socket.set_read_timeout(Some(limit))?)
    }

    /// After an error, the connection is of no more use.
    pub fn call(&mut self, method: &str, arguments: Vec<ThriftValue>) -> Result<ThriftReply> {
        self.output.write_message_begin(&TMessageIdentifier::new(method, TMessageType::Call, 0))?;
        ThriftValue::fields((1..).zip(arguments)).write(&mut self.output)?;
        self.output.flush()?;
        if self.input.read_message_begin()?.message_type == TMessageType::Exception {
            return Err(
                thrift::Error::read_application_error_from_in_protocol(&mut self.input)?.into()
            );
        }
        let ThriftValue::Struct(mut outcome) =
            ThriftValue::read(&mut self.input, TType::Struct, MAX_DEPTH)?
        else {
            unreachable!("a struct was asked for")
        };
        Ok(match outcome.pop_first() {
            None => ThriftReply::Result(ThriftValue::fields([])),
            Some((0, result)) => ThriftReply::Result(result),
            Some((number, exception)) => {
                let message =
                    exception.field(1).and_then(ThriftValue::text).unwrap_or("no reason given");
                ThriftReply::Exception(number, message.to_owned())
            }
        })
    }
}
