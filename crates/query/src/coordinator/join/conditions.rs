//! Turns the tests of joined columns into tests of the searched table's keys.

use itertools::Itertools;
use lakepin_segment::filter::Predicate;
use lakepin_segment::filter::bound::Condition;

use super::Joins;
use crate::coordinator::keys::KeyFinder;
use crate::coordinator::plan::bad;
use crate::coordinator::wide_schema::{WideSchema, own_id};
use crate::failure::Result;
use crate::limits::JOINED_TESTS;

/// A condition on the joined table at a place, with that table's own ids.
type JoinedTest = (usize, Condition);

/// The tables whose fields a condition tests.
#[derive(Clone, Copy, PartialEq)]
enum Tested {
    Searched,
    Joined(usize),
    Several,
}

impl Joins {
    /// Whether `predicate` tests a joined column.
    pub fn is_tested_by(predicate: &mut Predicate) -> bool {
        tested_by(&mut predicate.0) != Tested::Searched
    }

    /// Leaves the `predicates` only fields of the searched table.
    pub async fn answer_tests(
        &self,
        mut predicates: Vec<&mut Predicate>,
        finder: &KeyFinder<'_>,
    ) -> Result<()> {
        let mut tests = Vec::new();
        for predicate in &predicates {
            replaced(predicate.0.clone(), &mut |test| {
                tests.push(test);
                Condition::Constant(true)
            });
        }
        let tests = tests.into_iter().unique().take(JOINED_TESTS + 1).collect_vec();
        if tests.len() > JOINED_TESTS {
            let cause = format!(
                "at most {JOINED_TESTS} separate conditions may test joined columns: gather those \
                 of one table within one pair of parentheses"
            );
            return Err(bad("join", cause).into());
        }
        let mut answers = Vec::new();
        for test in &tests {
            answers.push(self.answer(test, finder).await?);
        }
        let mut answer_of = |test| {
            let place = tests.iter().position(|it| *it == test);
            answers[place.expect("the same parts were found before")].clone()
        };
        for Predicate(condition) in &mut predicates {
            let asked = std::mem::replace(condition, Condition::Constant(true));
            *condition = replaced(asked, &mut answer_of);
        }
        Ok(())
    }

    /// A row without a partner has nulls. If those pass, the keys that fail are listed, and else those that pass.
    async fn answer(
        &self,
        (table, test): &JoinedTest,
        finder: &KeyFinder<'_>,
    ) -> Result<Condition> {
        let (table, is_listed) = (&self.tables[*table], !test.holds_for_nulls());
        let list = table.keys_where(finder, test.clone().is(is_listed)).await?.list;
        Ok(super::is_listed(&table.own_key, list).is(is_listed))
    }
}

fn tested_by(condition: &mut Condition) -> Tested {
    let mut tested = None;
    condition.visit_fields(&mut |field| {
        let table = WideSchema::table_of(*field).map_or(Tested::Searched, Tested::Joined);
        tested = Some(if tested.is_none_or(|it| it == table) { table } else { Tested::Several });
    });
    tested.unwrap_or(Tested::Searched)
}

/// `condition` with an `answer` in place of each largest part that tests one joined table alone.
fn replaced(
    mut condition: Condition,
    answer: &mut dyn FnMut(JoinedTest) -> Condition,
) -> Condition {
    match (tested_by(&mut condition), condition) {
        (Tested::Joined(table), mut condition) => {
            condition.visit_fields(&mut |field| *field = own_id(*field));
            answer((table, condition))
        }
        (Tested::Several, Condition::Not(inner)) => replaced(*inner, answer).is(false),
        (Tested::Several, Condition::Joined(join, operands)) => {
            let (mut parts, mut by_table) =
                (Vec::new(), std::collections::BTreeMap::<_, Vec<_>>::new());
            for mut operand in operands {
                match tested_by(&mut operand) {
                    Tested::Joined(table) => by_table.entry(table).or_default().push(operand),
                    _ => parts.push(operand),
                }
            }
            parts.extend(by_table.into_values().map(|alike| Condition::joined(join, alike)));
            Condition::joined(
                join,
                parts.into_iter().map(|part| replaced(part, answer)).collect_vec(),
            )
        }
        // A single test has one column, or the elements of one list.
        (_, condition) => condition,
    }
}
