//! Fits a projection to the schema of a file.

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Fields};
use iceberg::spec::{NestedField, NestedFieldRef, Type};

use super::ProjectedFields;
use super::constant::literal_array;
use super::target::TargetField;
use crate::error::{Fault, Parsed};
use crate::format::{FileSchema, Leaf, NodeShape, SchemaNode};

/// How to make a projection's columns from the leaves of files with one schema.
#[derive(Debug)]
pub struct ProjectionPlan {
    /// The leaves to read, as indices into the file's schema. A *slot* is an index into this list.
    pub leaves: Vec<usize>,
    pub(super) columns: Vec<(i32, FieldSource)>,
}

/// Where the values of a field come from.
#[derive(Debug)]
pub enum FieldSource {
    Stored {
        presence: Presence,
        name: Box<str>,
        /// Its field id, if the file lacks that, so that the name mapping found it.
        mapped_to: Option<i32>,
        data_type: DataType,
        parts: FieldContents,
    },
    /// `default` has one element. It applies only to the rows in which `parent` is not null.
    Absent { id: i32, default: ArrayRef, parent: Option<Presence> },
    /// The length of a list, or 0 for a struct.
    Shape { presence: Presence, is_list: bool },
}

/// A field is not null where the leaf in `slot` has at least the level `defined`.
#[derive(Debug, Clone, Copy)]
pub struct Presence {
    pub slot: usize,
    pub defined: u8,
}

#[derive(Debug)]
pub enum FieldContents {
    Values(Leaf),
    Struct(Vec<FieldSource>),
    List(Box<FieldSource>),
}

impl ProjectionPlan {
    pub(super) fn new(wanted: &ProjectedFields, schema: &FileSchema) -> Parsed<Self> {
        if wanted.mapped_names.is_none() && schema.fields.iter().all(|node| node.id.is_none()) {
            let cause = "it has no field ids, so set the table's schema.name-mapping.default";
            return Err(Fault::Unsupported(cause.to_owned()));
        }
        let mut binder = Binder { wanted, schema, leaves: Vec::new() };
        let mut columns = Vec::new();
        for (target, column) in wanted.targets.iter().zip(wanted.schema.fields()) {
            let source = binder.column(target, 0, None, column.data_type());
            columns.push((target.id(), source.map_err(|fault| fault.in_field(target.id()))?));
        }
        Ok(Self { leaves: binder.leaves, columns })
    }

    /// For each column, whether the file stores it, and the leaf and level that tell where it is null.
    pub(super) fn origins(&self) -> impl Iterator<Item = (bool, Option<(usize, u8)>)> {
        let place = |presence: &Presence| (self.leaves[presence.slot], presence.defined);
        self.columns.iter().map(move |(_, source)| match source.element() {
            FieldSource::Stored { presence, .. } | FieldSource::Shape { presence, .. } => {
                (true, Some(place(presence)))
            }
            FieldSource::Absent { parent, .. } => (false, parent.as_ref().map(place)),
        })
    }
}

struct Binder<'a> {
    wanted: &'a ProjectedFields,
    schema: &'a FileSchema,
    leaves: Vec<usize>,
}

impl<'a> Binder<'a> {
    /// The values of `target`, whose path's field at `depth` belongs in the struct `parent`.
    fn column(
        &mut self,
        target: &TargetField,
        depth: usize,
        parent: Option<&'a SchemaNode>,
        data_type: &DataType,
    ) -> Parsed<FieldSource> {
        let not_nested =
            || Fault::mistyped(format!("the column around {} is not a struct", target.name()));
        let siblings = match parent.map(|parent| &parent.shape) {
            None => &self.schema.fields,
            Some(NodeShape::Struct(children)) => children,
            Some(_) => return Err(not_nested()),
        };
        let field = &target.path[depth];
        let Some(node) = self.find(siblings, field.id) else {
            let default = target.default_from(depth);
            let parent = parent.filter(|_| default.is_some()).map(|node| self.presence(node));
            let default = literal_array(default.as_ref(), &target.type_from(depth), data_type)?;
            return Ok(FieldSource::Absent { id: target.id(), default, parent });
        };
        let is_last = depth + 1 == target.path.len();
        match (&node.shape, &*field.field_type, data_type) {
            _ if is_last && !target.is_shape => self.field(node, field, data_type),
            (NodeShape::Struct(_), Type::Struct(_), _) | (NodeShape::List(_), Type::List(_), _)
                if is_last =>
            {
                Ok(self.shape(node))
            }
            (NodeShape::Struct(_), Type::Struct(_), _) => {
                self.column(target, depth + 1, Some(node), data_type)
            }
            (NodeShape::List(element), Type::List(_), DataType::List(arrow)) => {
                let inner = self.column(target, depth + 2, Some(element), arrow.data_type())?;
                Ok(self.source(node, data_type, FieldContents::List(Box::new(inner))))
            }
            _ => Err(not_nested()),
        }
    }

    /// After a rename, a file may have columns by several of a field's names. Other engines then
    /// read the last.
    fn find(&self, nodes: &'a [SchemaNode], id: i32) -> Option<&'a SchemaNode> {
        let names = self.wanted.names_of(id);
        let is_mapped =
            |node: &&SchemaNode| node.id.is_none() && names.iter().any(|name| **name == *node.name);
        nodes.iter().find(|node| node.id == Some(id)).or_else(|| nodes.iter().rfind(is_mapped))
    }

    fn presence(&mut self, node: &SchemaNode) -> Presence {
        let leaf = node.first_leaf as usize;
        let slot = self.leaves.iter().position(|&known| known == leaf).unwrap_or_else(|| {
            self.leaves.push(leaf);
            self.leaves.len() - 1
        });
        Presence { slot, defined: node.defined }
    }

    /// Any leaf below a field describes it, so one that is read anyway is best.
    fn shape(&mut self, node: &SchemaNode) -> FieldSource {
        let read = self.leaves.iter().position(|&leaf| has_leaf(node, leaf));
        let read = read.map(|slot| Presence { slot, defined: node.defined });
        let is_list = matches!(node.shape, NodeShape::List(_));
        FieldSource::Shape { presence: read.unwrap_or_else(|| self.presence(node)), is_list }
    }

    /// A field of the table or of a struct, which a partition may have as its source.
    fn field(
        &mut self,
        node: &'a SchemaNode,
        field: &NestedField,
        arrow: &DataType,
    ) -> Parsed<FieldSource> {
        let mut source = self.stored(node, &field.field_type, arrow)?;
        if let FieldSource::Stored { mapped_to, .. } = &mut source {
            *mapped_to = node.id.is_none().then_some(field.id);
        }
        Ok(source)
    }

    fn stored(
        &mut self,
        node: &'a SchemaNode,
        wanted: &Type,
        data_type: &DataType,
    ) -> Parsed<FieldSource> {
        let mismatch = || Fault::mistyped(format!("column {} is not a {wanted}", node.name));
        let parts = match (&node.shape, wanted, data_type) {
            (NodeShape::Leaf, Type::Primitive(_), _) => return self.values(node, data_type),
            (NodeShape::Struct(nodes), Type::Struct(wanted), DataType::Struct(arrow)) => {
                FieldContents::Struct(self.children(nodes, wanted.fields(), arrow)?)
            }
            (NodeShape::Struct(nodes), Type::Variant(_), DataType::Struct(arrow)) => {
                if nodes.iter().any(|node| &*node.name == "typed_value") {
                    return Err(Fault::Unsupported(format!(
                        "column {} is a shredded variant, so leave it out of `select`",
                        node.name
                    )));
                }
                let parts = arrow.iter().map(|part| {
                    let stored = nodes.iter().find(|node| *node.name == *part.name());
                    self.values(stored.ok_or_else(mismatch)?, part.data_type())
                });
                FieldContents::Struct(parts.collect::<Parsed<_>>()?)
            }
            (NodeShape::List(element), Type::List(list), DataType::List(arrow)) => {
                let wanted = &list.element_field.field_type;
                FieldContents::List(Box::new(self.stored(element, wanted, arrow.data_type())?))
            }
            (NodeShape::List(entry), Type::Map(map), DataType::Map(arrow, _)) => {
                let (NodeShape::Struct(nodes), DataType::Struct(pair)) =
                    (&entry.shape, arrow.data_type())
                else {
                    return Err(mismatch());
                };
                let [key, value] = &nodes[..] else { return Err(mismatch()) };
                let parts = FieldContents::Struct(vec![
                    self.stored(key, &map.key_field.field_type, pair[0].data_type())?,
                    self.stored(value, &map.value_field.field_type, pair[1].data_type())?,
                ]);
                FieldContents::List(Box::new(self.source(entry, arrow.data_type(), parts)))
            }
            _ => return Err(mismatch()),
        };
        Ok(self.source(node, data_type, parts))
    }

    fn values(&mut self, node: &SchemaNode, data_type: &DataType) -> Parsed<FieldSource> {
        let leaf = self.schema.leaves.get(node.first_leaf as usize);
        let leaf = leaf.filter(|_| matches!(node.shape, NodeShape::Leaf));
        let leaf = leaf.ok_or_else(|| Fault::malformed(format!("{} is not a leaf", node.name)))?;
        Ok(self.source(node, data_type, FieldContents::Values(*leaf)))
    }

    fn children(
        &mut self,
        nodes: &'a [SchemaNode],
        fields: &[NestedFieldRef],
        arrow: &Fields,
    ) -> Parsed<Vec<FieldSource>> {
        let child = |(field, arrow): (&NestedFieldRef, &DataType)| match self.find(nodes, field.id)
        {
            Some(node) => self.field(node, field, arrow),
            None => literal_array(field.initial_default.as_ref(), &field.field_type, arrow)
                .map(|default| FieldSource::Absent { id: field.id, default, parent: None }),
        };
        fields.iter().zip(arrow.iter().map(|field| field.data_type())).map(child).collect()
    }

    fn source(
        &mut self,
        node: &SchemaNode,
        data_type: &DataType,
        parts: FieldContents,
    ) -> FieldSource {
        // Any leaf below a field describes it, so one that is read anyway is best.
        let inner = match &parts {
            FieldContents::Values(_) => None,
            FieldContents::Struct(children) => children.iter().find_map(FieldSource::slot),
            FieldContents::List(element) => element.slot(),
        };
        let presence = match inner {
            Some(slot) => Presence { slot, defined: node.defined },
            None => self.presence(node),
        };
        let (name, data_type) = (node.name.clone(), data_type.clone());
        FieldSource::Stored { presence, name, mapped_to: None, data_type, parts }
    }
}

impl FieldSource {
    fn slot(&self) -> Option<usize> {
        match self {
            Self::Stored { presence, .. } | Self::Shape { presence, .. } => Some(presence.slot),
            Self::Absent { .. } => None,
        }
    }

    /// That of its innermost list's elements, or itself.
    fn element(&self) -> &Self {
        match self {
            Self::Stored { parts: FieldContents::List(element), .. } => element.element(),
            _ => self,
        }
    }
}

fn has_leaf(node: &SchemaNode, leaf: usize) -> bool {
    match &node.shape {
        NodeShape::Leaf => node.first_leaf as usize == leaf,
        NodeShape::Struct(children) => children.iter().any(|child| has_leaf(child, leaf)),
        NodeShape::List(element) => has_leaf(element, leaf),
    }
}
