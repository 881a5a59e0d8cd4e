//! A file's schema, with the several spellings of lists and maps reduced to one.

use parquet::basic::{ConvertedType, LogicalType, Repetition, TimeUnit, Type as PhysicalType};
use parquet::schema::types::Type;
use serde::{Deserialize, Serialize};

use crate::error::{Fault, Parsed, ensure};

const MAX_DEPTH: u8 = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Physical {
    Boolean,
    Int32,
    Int64,
    Int96,
    Float,
    Double,
    Bytes,
    Fixed(u32),
}

/// The part of a leaf's annotation that changes how its values are read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Meaning {
    Plain,
    Text,
    Unsigned,
    Date,
    Decimal {
        scale: i32,
    },
    /// A time or a timestamp.
    Ticks {
        nanos_each: u32,
    },
    Float16,
}

/// A column of primitive values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaf {
    pub physical: Physical,
    pub meaning: Meaning,
    pub max_repetition: u8,
    pub max_definition: u8,
}

impl Leaf {
    /// The bytes of each value, if they are all alike.
    pub fn width(&self) -> Option<usize> {
        match self.physical {
            Physical::Boolean => Some(1),
            Physical::Int32 | Physical::Float => Some(4),
            Physical::Int64 | Physical::Double => Some(8),
            Physical::Int96 => Some(12),
            Physical::Fixed(len) => Some(len as usize),
            Physical::Bytes => None,
        }
    }

    /// Whether each row has a list of floats.
    pub fn is_vector(&self) -> bool {
        let is_float = matches!(self.physical, Physical::Float | Physical::Double);
        self.max_repetition == 1 && (is_float || self.meaning == Meaning::Float16)
    }

    /// Whether its values are opaque bytes, such as pictures.
    pub fn is_binary(&self) -> bool {
        matches!(self.physical, Physical::Bytes | Physical::Fixed(_))
            && self.meaning == Meaning::Plain
    }
}

/// A field of the file.
#[derive(Debug, Hash, Serialize, Deserialize)]
pub struct SchemaNode {
    pub name: Box<str>,
    pub id: Option<i32>,
    /// The definition level from which it is not null.
    pub defined: u8,
    /// The first leaf within it, whose levels also describe this field.
    pub first_leaf: u32,
    pub shape: NodeShape,
}

#[derive(Debug, Hash, Serialize, Deserialize)]
pub enum NodeShape {
    Leaf,
    Struct(Vec<SchemaNode>),
    /// Also a map, as a list of structs of key and value.
    List(Box<SchemaNode>),
}

#[derive(Debug, Default, Hash, Serialize, Deserialize)]
pub struct FileSchema {
    pub fields: Vec<SchemaNode>,
    /// In the order of a row group's column chunks.
    pub leaves: Vec<Leaf>,
}

/// The levels at a place in the schema.
#[derive(Clone, Copy, Default)]
struct Levels {
    repetition: u8,
    definition: u8,
    depth: u8,
}

impl Levels {
    fn within(self, repetition: Repetition) -> Self {
        Self {
            repetition: self.repetition + u8::from(repetition == Repetition::REPEATED),
            definition: self.definition + u8::from(repetition != Repetition::REQUIRED),
            depth: self.depth + 1,
        }
    }
}

impl SchemaNode {
    /// Whether it or a field within it has an id, or else lacks one.
    fn has_field(&self, with_id: bool) -> bool {
        self.id.is_some() == with_id || self.has_inner_field(with_id)
    }

    fn has_inner_field(&self, with_id: bool) -> bool {
        match &self.shape {
            NodeShape::Leaf => false,
            NodeShape::Struct(children) => children.iter().any(|child| child.has_field(with_id)),
            // An element is found by its place, and a map's entry never has an id.
            NodeShape::List(element) => element.has_inner_field(with_id),
        }
    }
}

impl FileSchema {
    /// Whether some of its fields have ids and others do not.
    pub fn has_partial_ids(&self) -> bool {
        let has_field = |with_id| self.fields.iter().any(|field| field.has_field(with_id));
        has_field(true) && has_field(false)
    }

    pub fn new(root: &Type) -> Parsed<Self> {
        let mut schema = Self::default();
        schema.fields = schema.children(root, Levels::default())?;
        Ok(schema)
    }

    /// Whether a schema that was stored is one that [`Self::new`] could have made.
    pub fn is_consistent(&self) -> bool {
        self.fields.iter().all(|node| self.holds(node, 0))
            && self.leaves.iter().all(|leaf| leaf.width() != Some(0))
    }

    fn holds(&self, node: &SchemaNode, depth: u8) -> bool {
        let holds_child = |child| self.holds(child, depth + 1);
        (node.first_leaf as usize) < self.leaves.len()
            && node.defined <= MAX_DEPTH
            && depth <= 2 * MAX_DEPTH
            && match &node.shape {
                NodeShape::Leaf => true,
                NodeShape::Struct(children) => children.iter().all(holds_child),
                NodeShape::List(element) => holds_child(element),
            }
    }

    fn children(&mut self, group: &Type, levels: Levels) -> Parsed<Vec<SchemaNode>> {
        let mut children = Vec::new();
        for child in group.get_fields() {
            let node = self.field(child, levels)?;
            // A group without leaves stores nothing, so it counts as absent.
            if (node.first_leaf as usize) < self.leaves.len() {
                children.push(node);
            }
        }
        Ok(children)
    }

    fn field(&mut self, field: &Type, parent: Levels) -> Parsed<SchemaNode> {
        let repetition = repetition(field);
        let node = self.node(field, parent.within(repetition))?;
        if repetition != Repetition::REPEATED {
            return Ok(node);
        }
        // A repeated field outside a list annotation is a required list of required elements.
        let (name, id, first_leaf) = (node.name.clone(), node.id, node.first_leaf);
        let shape = NodeShape::List(Box::new(node));
        Ok(SchemaNode { name, id, defined: parent.definition, first_leaf, shape })
    }

    /// Reads `field`, whose own repetition `levels` already counts.
    fn node(&mut self, field: &Type, levels: Levels) -> Parsed<SchemaNode> {
        ensure!(levels.depth <= MAX_DEPTH, "its schema is nested more than {MAX_DEPTH} deep");
        let first_leaf = self.leaves.len() as u32;
        let shape = if field.is_primitive() {
            self.leaves.push(leaf(field, levels)?);
            NodeShape::Leaf
        } else if let Some(repeated) = repeated_child(field) {
            let levels = levels.within(Repetition::REPEATED);
            NodeShape::List(Box::new(match wrapped_element(field, repeated) {
                Some(element) => self.field(element, levels)?,
                None => self.node(repeated, levels)?,
            }))
        } else {
            NodeShape::Struct(self.children(field, levels)?)
        };
        let info = field.get_basic_info();
        let id = info.has_id().then(|| info.id());
        Ok(SchemaNode {
            name: field.name().into(),
            id,
            defined: levels.definition,
            first_leaf,
            shape,
        })
    }
}

fn repetition(field: &Type) -> Repetition {
    let info = field.get_basic_info();
    if info.has_repetition() { info.repetition() } else { Repetition::REQUIRED }
}

fn is_list(group: &Type) -> bool {
    group.get_basic_info().converted_type() == ConvertedType::LIST
}

/// The repeated field within a group that is annotated as a list or a map.
fn repeated_child(group: &Type) -> Option<&Type> {
    let annotation = group.get_basic_info().converted_type();
    let is_map = matches!(annotation, ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE);
    match group.get_fields() {
        [child] if (is_list(group) || is_map) && repetition(child) == Repetition::REPEATED => {
            Some(child)
        }
        _ => None,
    }
}

/// The element of a list in three levels. In the older forms, which the format's rules for backward
/// compatibility describe, and in maps, the repeated field is itself the element.
fn wrapped_element<'a>(list: &Type, repeated: &'a Type) -> Option<&'a Type> {
    let is_legacy_name =
        repeated.name() == "array" || repeated.name().strip_suffix("_tuple") == Some(list.name());
    if !is_list(list) || repeated.is_primitive() || is_legacy_name {
        return None;
    }
    match repeated.get_fields() {
        [element] if repetition(element) != Repetition::REPEATED => Some(element),
        _ => None,
    }
}

fn leaf(field: &Type, levels: Levels) -> Parsed<Leaf> {
    let &Type::PrimitiveType { physical_type, type_length, scale, .. } = field else {
        return Err(Fault::malformed("a group stands where a primitive should"));
    };
    let physical = match physical_type {
        PhysicalType::BOOLEAN => Physical::Boolean,
        PhysicalType::INT32 => Physical::Int32,
        PhysicalType::INT64 => Physical::Int64,
        PhysicalType::INT96 => Physical::Int96,
        PhysicalType::FLOAT => Physical::Float,
        PhysicalType::DOUBLE => Physical::Double,
        PhysicalType::BYTE_ARRAY => Physical::Bytes,
        PhysicalType::FIXED_LEN_BYTE_ARRAY => {
            ensure!(type_length > 0, "column {} has values of {type_length} bytes", field.name());
            Physical::Fixed(type_length as u32)
        }
    };
    let meaning = meaning(field, scale);
    let (max_repetition, max_definition) = (levels.repetition, levels.definition);
    Ok(Leaf { physical, meaning, max_repetition, max_definition })
}

fn meaning(field: &Type, scale: i32) -> Meaning {
    use ConvertedType as Converted;
    let info = field.get_basic_info();
    match info.logical_type_ref() {
        Some(
            LogicalType::Time { unit: TimeUnit::NANOS, .. }
            | LogicalType::Timestamp { unit: TimeUnit::NANOS, .. },
        ) => return Meaning::Ticks { nanos_each: 1 },
        Some(LogicalType::Float16) => return Meaning::Float16,
        _ => {}
    }
    // The parser derives the converted type from every other logical type that matters here.
    match info.converted_type() {
        Converted::UTF8 | Converted::ENUM | Converted::JSON => Meaning::Text,
        Converted::UINT_32 | Converted::UINT_64 => Meaning::Unsigned,
        Converted::DATE => Meaning::Date,
        Converted::DECIMAL => Meaning::Decimal { scale },
        Converted::TIME_MILLIS | Converted::TIMESTAMP_MILLIS => {
            Meaning::Ticks { nanos_each: 1_000_000 }
        }
        Converted::TIME_MICROS | Converted::TIMESTAMP_MICROS => Meaning::Ticks { nanos_each: 1000 },
        _ => Meaning::Plain,
    }
}
