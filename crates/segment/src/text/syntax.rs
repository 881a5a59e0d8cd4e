//! The grammar of text queries.
//!
//! ```text
//! any  = all { "OR" all }
//! all  = one { ["AND"] one }
//! one  = ("NOT" | "-") one | "(" any ")" | word | '"' phrase '"'
//! ```

use std::iter::Peekable;
use std::vec;

use super::TextError;
use super::analyzer::{ends_in_word, is_gap, is_ignorable};
use super::query::TextCondition;

const QUOTES: [char; 4] = ['"', '“', '”', '„'];
/// With the full-width forms, which Chinese and Japanese keyboards type.
const OPENING: [char; 2] = ['(', '（'];
const CLOSING: [char; 2] = [')', '）'];
const STARS: [char; 2] = ['*', '＊'];
/// How deeply parentheses and `NOT`s may nest.
const MAX_DEPTH: usize = 32;

/// A word or a phrase, as it was typed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Typed<'a> {
    pub text: &'a str,
    /// Whether a `*` follows it.
    pub is_prefix: bool,
}

#[derive(PartialEq)]
enum SyntaxItem<L> {
    Leaf(L),
    And,
    Or,
    Not,
    Open,
    Close,
}

/// Parses `query`. `bind` gives each word or phrase its meaning, or none if it is only punctuation.
/// `column_names` are those of the index's text columns.
pub(super) fn parse<L: PartialEq>(
    query: &str,
    column_names: &[&str],
    bind: impl FnMut(Typed) -> Result<Option<L>, &'static str>,
) -> Result<TextCondition<L>, TextError> {
    let items = items(query, column_names, bind)?;
    if !items.iter().any(|(_, item)| matches!(item, SyntaxItem::Leaf(_))) {
        return Err(TextError::NoToken);
    }
    let mut parser = Parser { query, items: items.into_iter().peekable(), last: 0 };
    let condition = parser.any(0)?;
    match parser.items.next() {
        Some((at, _)) => Err(refusal(query, at, "this parenthesis closes nothing")),
        None => Ok(condition),
    }
}

/// Cuts `query` into items, each with the byte at which it starts.
fn items<L>(
    query: &str,
    column_names: &[&str],
    mut bind: impl FnMut(Typed) -> Result<Option<L>, &'static str>,
) -> Result<Vec<(usize, SyntaxItem<L>)>, TextError> {
    let (mut items, mut rest) = (Vec::new(), query.trim_start_matches(is_blank));
    let mut plus_at = None;
    while !rest.is_empty() {
        let at = query.len() - rest.len();
        let refuse = |cause| refusal(query, at, cause);
        let mut leaf = |typed| Ok(bind(typed).map_err(refuse)?.map(SyntaxItem::Leaf));
        let (item, after) = if let Some(after) = rest.strip_prefix(OPENING) {
            (Some(SyntaxItem::Open), after)
        } else if let Some(after) = rest.strip_prefix(CLOSING) {
            (Some(SyntaxItem::Close), after)
        } else if is_sign('-', &query[..at], rest) {
            (Some(SyntaxItem::Not), &rest[1..])
        } else if let Some(quoted) = rest.strip_prefix(QUOTES) {
            let unclosed = || refuse("this quote is never closed");
            let (text, after) = quoted.split_once(QUOTES).ok_or_else(unclosed)?;
            let starred = after.strip_prefix(STARS);
            let is_prefix = starred.is_some() || ends_in_prefix(text);
            (leaf(Typed { text, is_prefix })?, starred.unwrap_or(after))
        } else {
            let (word, after) = rest.split_at(rest.find(ends_word).unwrap_or(rest.len()));
            let shown = word.trim_end_matches(is_ignorable);
            check_names_no_column(rest, column_names).map_err(refuse)?;
            check_starts_no_lucene_form(word, rest).map_err(refuse)?;
            plus_at = plus_at.or(is_sign('+', &query[..at], rest).then_some(at));
            check_has_no_lucene_operator(&query[..at], shown, after).map_err(refuse)?;
            let (word, text) = shown.strip_suffix(STARS).map_or((word, word), |text| (shown, text));
            let item = match shown {
                _ if query[..at].ends_with('-') => leaf(typed_word(word, text).map_err(refuse)?)?,
                "AND" => Some(SyntaxItem::And),
                "OR" => Some(SyntaxItem::Or),
                "NOT" => Some(SyntaxItem::Not),
                _ => leaf(typed_word(word, text).map_err(refuse)?)?,
            };
            (item, after)
        };
        if item.is_none() && matches!(items.last(), Some((_, SyntaxItem::Not))) {
            return Err(refuse("this has no letter or number, so it cannot be excluded"));
        }
        items.extend(item.map(|item| (at, item)));
        rest = after.trim_start_matches(is_blank);
    }
    // Without an OR every word is required, with or without Lucene's +.
    match plus_at.filter(|_| items.iter().any(|(_, item)| matches!(item, SyntaxItem::Or))) {
        Some(at) => Err(refusal(query, at, "a + requires nothing: write a (b OR c) to require a")),
        None => Ok(items),
    }
}

/// Fails if `rest` starts with Lucene's `column:`. Any other colon is punctuation, as in `error:E42`.
fn check_names_no_column(rest: &str, column_names: &[&str]) -> Result<(), &'static str> {
    let is_column = |name: &str| {
        let folded = || name.chars().flat_map(char::to_lowercase);
        column_names.iter().any(|it| it.chars().flat_map(char::to_lowercase).eq(folded()))
    };
    match rest.strip_prefix('+').unwrap_or(rest).split_once(':') {
        Some((name, _)) if is_column(name) => Err(
            "a query cannot name a column: give that as the text's `column`, or put this in quotes",
        ),
        _ => Ok(()),
    }
}

/// Lucene's operators would pass for punctuation, and silently find other rows. `word` stands outside
/// quotes, between `before` and `after`.
fn check_has_no_lucene_operator(before: &str, word: &str, after: &str) -> Result<(), &'static str> {
    let has_token = |text: &str| text.contains(char::is_alphanumeric);
    let is_number =
        |text: &str| has_token(text) && text.chars().all(|c| c.is_ascii_digit() || c == '.');
    let follows_group = before.ends_with(QUOTES) || before.ends_with(CLOSING);
    let precedes_group = after.starts_with(QUOTES) || after.starts_with(OPENING);
    let argument_of = |sign: char| {
        let (operand, argument) = word.rsplit_once(sign)?;
        (has_token(operand) || operand.is_empty() && follows_group).then_some(argument)
    };
    if word.contains("||") || word.contains("&&") {
        Err("write OR for || and AND for &&; in quotes they are punctuation")
    } else if word.starts_with('!') && (has_token(word) || precedes_group) {
        Err("write NOT or - to exclude a word; in quotes a ! is punctuation")
    } else if argument_of('~').is_some_and(|it| it.is_empty() || is_number(it)) {
        Err(
            "there is no fuzzy or proximity search: try a prefix, as in slip*; in quotes a ~ is punctuation",
        )
    } else if argument_of('^').is_some_and(is_number) {
        Err("words cannot be boosted; in quotes a ^ is punctuation")
    } else if has_wildcard(word) {
        Err("a ? stands for no letter: try a prefix, as in slip*; in quotes it is punctuation")
    } else if word.ends_with('\\') && after.starts_with(|c: char| !c.is_whitespace())
        || word.ends_with("\\*")
    {
        Err("a \\ escapes nothing: put the text in quotes, where signs are punctuation")
    } else {
        Ok(())
    }
}

/// A `?` that ends a word ends a question. So does one in a script that has no spaces, and no cases.
fn has_wildcard(word: &str) -> bool {
    let goes_on = |c: char| c.is_lowercase() || c.is_uppercase() || c.is_numeric() || c == '*';
    word.split('?').skip(1).any(|after| after.starts_with(goes_on))
}

/// The same for the forms that may span several words. `rest` starts with `word`.
fn check_starts_no_lucene_form(word: &str, rest: &str) -> Result<(), &'static str> {
    let is_range = word.find(['[', '{']).is_some_and(|at| {
        let inner = rest[at + 1..].split(['[', '{', ']', '}']).next().unwrap_or_default();
        inner.split_whitespace().any(|it| it == "TO")
    });
    let is_comparison = (word.split(':').skip(1))
        .filter_map(|it| it.strip_prefix(['<', '>']))
        .any(|bound| bound.starts_with(|c: char| c.is_ascii_digit() || c == '=' || c == '-'));
    let between_slashes = rest.strip_prefix('/').and_then(|it| it.split_once('/'));
    let is_pattern = between_slashes.is_some_and(|(inner, after)| {
        inner.starts_with(|c: char| !c.is_whitespace())
            && after.chars().next().is_none_or(ends_word)
    });
    if is_range || is_comparison {
        Err("a text query has no ranges: use a filter, or put this in quotes")
    } else if is_pattern {
        Err("there are no regular expressions: try a prefix, as in slip*, or put a path in quotes")
    } else {
        Ok(())
    }
}

/// `word`, which is `text` with or without a final star.
fn typed_word<'a>(word: &str, text: &'a str) -> Result<Typed<'a>, &'static str> {
    let is_prefix = text.len() < word.len();
    if text.contains(STARS) || is_prefix && text.chars().all(|c| c.is_ascii_punctuation()) {
        return Err("a * may only end a word, as in slip*; in quotes it is punctuation");
    }
    Ok(Typed { text, is_prefix })
}

fn ends_in_prefix(phrase: &str) -> bool {
    let start = phrase.trim_end_matches(is_ignorable).strip_suffix(STARS);
    start.is_some_and(|start| ends_in_word(start) && !start.contains(STARS))
}

/// Pasted text often has marks of direction around its words. A mark such as a variation selector is
/// left to the analyzer.
fn is_blank(character: char) -> bool {
    character.is_whitespace() || is_ignorable(character) && is_gap(character)
}

fn ends_word(character: char) -> bool {
    character.is_whitespace() || [&QUOTES[..], &OPENING, &CLOSING].concat().contains(&character)
}

/// Whether `rest` starts with a `sign` that applies to a word, a phrase or a group.
fn is_sign(sign: char, before: &str, rest: &str) -> bool {
    let starts_item = before
        .trim_end_matches(is_ignorable)
        .chars()
        .last()
        .is_none_or(|c| c.is_whitespace() || OPENING.contains(&c));
    let can_be_excluded =
        |c: char| c.is_alphabetic() || QUOTES.contains(&c) || OPENING.contains(&c);
    starts_item
        && rest.strip_prefix(sign).is_some_and(|after| {
            after.trim_start_matches(is_ignorable).starts_with(can_be_excluded)
        })
}

fn refusal(query: &str, at: usize, cause: &'static str) -> TextError {
    const SHOWN_CHARACTERS: usize = 20;
    let near = query[at..].chars().take(SHOWN_CHARACTERS).collect();
    TextError::Syntax { position: query[..at].chars().count() + 1, near, cause }
}

struct Parser<'a, L> {
    query: &'a str,
    items: Peekable<vec::IntoIter<(usize, SyntaxItem<L>)>>,
    /// Where the item that was taken last starts.
    last: usize,
}

impl<L: PartialEq> Parser<'_, L> {
    fn any(&mut self, depth: usize) -> Result<TextCondition<L>, TextError> {
        let mut sides = vec![self.all(depth)?];
        while self.take(&SyntaxItem::Or) {
            sides.push(self.all(depth)?);
        }
        Ok(if sides.len() == 1 { sides.remove(0) } else { TextCondition::Any(sides) })
    }

    fn all(&mut self, depth: usize) -> Result<TextCondition<L>, TextError> {
        let mut parts = vec![self.one(depth)?];
        while !matches!(self.items.peek(), None | Some((_, SyntaxItem::Or | SyntaxItem::Close))) {
            self.take(&SyntaxItem::And);
            parts.push(self.one(depth)?);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { TextCondition::All(parts) })
    }

    fn one(&mut self, depth: usize) -> Result<TextCondition<L>, TextError> {
        let refuse = |at, cause| Err(refusal(self.query, at, cause));
        let Some((at, item)) = self.items.next() else {
            return refuse(self.last, "a word must follow this");
        };
        self.last = at;
        match item {
            _ if depth > MAX_DEPTH => refuse(at, "parentheses and NOTs nest too deeply here"),
            SyntaxItem::Leaf(leaf) => Ok(TextCondition::Has(leaf)),
            SyntaxItem::Not => Ok(self.one(depth + 1)?.negated()),
            SyntaxItem::Open => {
                let inner = self.any(depth + 1)?;
                match self.take(&SyntaxItem::Close) {
                    true => Ok(inner),
                    false => Err(refusal(self.query, at, "this parenthesis is never closed")),
                }
            }
            SyntaxItem::Close => refuse(at, "a word must come before this parenthesis"),
            SyntaxItem::And | SyntaxItem::Or => {
                refuse(at, "a word must come before this; in lower case, it is a word itself")
            }
        }
    }

    fn take(&mut self, wanted: &SyntaxItem<L>) -> bool {
        let taken = self.items.next_if(|(_, item)| item == wanted);
        taken.inspect(|(at, _)| self.last = *at).is_some()
    }
}
