//! `LIKE` and `ILIKE`.

use lakepin_segment::filter::bound::{
    Condition, Function, Join, KeyRanges, Pattern, PatternPiece, lower,
};
use lakepin_segment::filter::{FilterError, Key};
use sqlparser::ast::Expr;

use crate::binder::{Binder, Bound};
use crate::literal::{ComparedType, Literal};
use crate::operand::Subject;
use crate::unsupported;

/// These bound the time that a filter takes to test one value.
const MAX_PATTERNS: usize = 200;
const MAX_PATTERN_CHARS: usize = 1_000;

impl Binder<'_> {
    pub fn like(
        &self,
        expr: &Expr,
        pattern: &Expr,
        escape: Option<&Expr>,
        ignores_case: bool,
        outcome: bool,
    ) -> Bound {
        let mut operand = self.scalar(expr)?;
        if operand.kind().is_some_and(|kind| kind != ComparedType::Text) {
            let part = format!("{expr} LIKE {pattern}");
            return Err(unsupported(part, "LIKE needs a string column: use = or BETWEEN"));
        }
        let escape = match escape.map(|escape| self.literal(escape)).transpose()? {
            None => None,
            Some(Literal::Quoted(text)) if text.chars().count() <= 1 => text.chars().next(),
            Some(_) => {
                return Err(FilterError("ESCAPE takes one character, as in ESCAPE '\\'".into()));
            }
        };
        let refused = |remedy| unsupported(format!("LIKE {pattern}"), remedy);
        let text = match self.literal(pattern)? {
            Literal::Null => return Ok(Condition::Constant(false)),
            Literal::Quoted(text) => text,
            Literal::Typed(ComparedType::Text, Key::Bytes(text)) => {
                String::from_utf8_lossy(&text).into()
            }
            Literal::Typed(..) => return Err(refused("put the pattern in single quotes")),
        };
        // DuckDB ignores the case of the escape too.
        let fold = |letter| if ignores_case { lower(letter) } else { letter };
        let pieces = pieces(text.chars().map(fold), escape.map(fold))
            .ok_or_else(|| refused("the pattern must not end with its escape"))?;
        if ignores_case {
            operand = operand.applying(Function::Lower, ComparedType::Text);
        }
        self.matching(&operand.equal_ranges(&[])?.0, &pieces, outcome)
    }

    fn matching(&self, subject: &Subject, pieces: &[PatternPiece], outcome: bool) -> Bound {
        let letter = |piece: &PatternPiece| {
            if let PatternPiece::Char(letter) = piece { Some(*letter) } else { None }
        };
        let prefix: String = pieces.iter().map_while(letter).collect();
        let rest = &pieces[prefix.chars().count()..];
        let start = Key::Bytes(prefix.as_bytes().into());
        let end = match rest {
            [] => Some(start.successor()),
            _ => Key::after_prefix(prefix.as_bytes()),
        };
        let possible = KeyRanges::new([(start, end)]);
        if rest.iter().all(|piece| *piece == PatternPiece::AnyText) {
            return Ok(subject.within(if outcome { possible } else { possible.complement() }));
        }
        let pattern = self.compiled(pieces)?;
        Ok(match subject {
            Subject::Scalar(value) if outcome => value.matches(&possible, pattern),
            Subject::Scalar(value) => {
                let matches = value.matches(&possible, pattern);
                Condition::joined(Join::All, [value.is_null().is(false), matches.is(false)])
            }
            Subject::Constant(Some(Key::Bytes(text))) => Condition::Constant(
                pattern.is_match(text).map_err(FilterError::stopped)? == outcome,
            ),
            Subject::Constant(_) | Subject::List(_) => Condition::Constant(false),
        })
    }

    fn compiled(&self, pieces: &[PatternPiece]) -> Result<Pattern, FilterError> {
        self.patterns.update(|count| count + 1);
        if self.patterns.get() > MAX_PATTERNS || pieces.len() > MAX_PATTERN_CHARS {
            return Err(FilterError(format!(
                "beside prefixes, a filter may have {MAX_PATTERNS} LIKE patterns of \
                 {MAX_PATTERN_CHARS} characters each; use a text query to find words"
            )));
        }
        Ok(Pattern::new(pieces))
    }
}

/// `None` if the pattern ends with its escape.
fn pieces(
    mut chars: impl Iterator<Item = char>,
    escape: Option<char>,
) -> Option<Vec<PatternPiece>> {
    let mut pieces = Vec::new();
    while let Some(next) = chars.next() {
        pieces.push(match next {
            _ if escape == Some(next) => PatternPiece::Char(chars.next()?),
            '%' => PatternPiece::AnyText,
            '_' => PatternPiece::AnyChar,
            _ => PatternPiece::Char(next),
        });
    }
    Some(pieces)
}
