//! The file that says who may search which tables. Whatever it does not allow is refused.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use lakepin_lake::{ReadingPolicy, TableName};
use lakepin_query::api::{ErrorCode, QueryError};
use parking_lot::RwLock;
use serde::Deserialize;
use serde_json::Value;

use crate::exit::usage;

const RELOAD_PERIOD: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Policy {
    subject_claim: String,
    groups_claim: String,
    /// Whether the provider vouches for an `email` without saying that it has verified it.
    trust_emails: bool,
    allow: Vec<PolicyRule>,
    /// The policy that has replaced this one.
    #[serde(skip)]
    next: OnceLock<Arc<Policy>>,
}

/// Lets its subjects, and the members of its groups, do what it names.
#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PolicyRule {
    subjects: Vec<Pattern>,
    groups: Vec<Pattern>,
    tables: Vec<Pattern>,
    metrics: bool,
    /// Whether they may list and cancel everyone's queries.
    queries: bool,
}

/// A name in which one `*` may stand for any text.
#[derive(Debug, PartialEq, Deserialize)]
struct Pattern(String);

/// Who a token says its holder is.
#[derive(Clone)]
pub struct Identity {
    pub subject: Arc<str>,
    groups: Arc<[String]>,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            subject_claim: "sub".into(),
            groups_claim: "groups".into(),
            trust_emails: false,
            allow: Vec::new(),
            next: OnceLock::new(),
        }
    }
}

impl Policy {
    fn read(file: &Path) -> anyhow::Result<Self> {
        Self::parse(&encoding_rs::UTF_8.decode(&std::fs::read(file)?).0)
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let policy: Self = toml::from_str(text)?;
        for (rule, number) in policy.allow.iter().zip(1..) {
            rule.check().with_context(|| format!("rule {number}"))?;
        }
        Ok(policy)
    }

    /// The identity in a token's verified `claims`.
    pub fn identify(&self, claims: &Value) -> Result<Identity, QueryError> {
        let (name, refuse) = (&self.subject_claim, |cause| ErrorCode::Unauthorized.because(cause));
        let subject = claim(claims, name).and_then(Value::as_str).filter(|text| !text.is_empty());
        let subject = subject.ok_or_else(|| refuse(format!("the token lacks the claim {name}")))?;
        let is_verified = match &claims["email_verified"] {
            Value::Null => self.trust_emails,
            said => *said == true || *said == "true",
        };
        if name == "email" && !is_verified {
            return Err(refuse("the token does not say that its email address is verified".into()));
        }
        let groups = match claim(claims, &self.groups_claim) {
            Some(Value::Array(groups)) => groups.iter().filter_map(Value::as_str).collect(),
            one => Vec::from_iter(one.and_then(Value::as_str)),
        };
        Ok(Identity {
            subject: subject.into(),
            groups: groups.into_iter().map(str::to_owned).collect(),
        })
    }

    /// This policy, and each that has been in force since.
    pub fn and_later(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |policy| policy.next.get().map(Arc::as_ref))
    }

    pub fn lets_search(&self, who: &Identity, table: &str) -> bool {
        self.rules_for(who).any(|rule| any_matches(&rule.tables, table))
    }

    /// Whether all who may search `table` may also search `other`, whatever groups they are in.
    pub fn lets_readers_search(&self, table: &str, other: &str) -> bool {
        let rules = |table| self.allow.iter().filter(move |rule| any_matches(&rule.tables, table));
        // A pattern that matches the text of another matches all that the other does.
        let are_covered = |names: fn(&PolicyRule) -> &[Pattern]| {
            let mut readers = rules(table).flat_map(names);
            readers.all(|Pattern(reader)| rules(other).any(|rule| any_matches(names(rule), reader)))
        };
        let is_public = rules(other).any(|rule| any_matches(&rule.subjects, "*"));
        is_public || (are_covered(|rule| &rule.subjects) && are_covered(|rule| &rule.groups))
    }

    pub fn lets_read_metrics(&self, who: &Identity) -> bool {
        self.rules_for(who).any(|rule| rule.metrics)
    }

    pub fn lets_manage_queries(&self, who: &Identity) -> bool {
        self.rules_for(who).any(|rule| rule.queries)
    }

    fn rules_for(&self, who: &Identity) -> impl Iterator<Item = &PolicyRule> {
        self.allow.iter().filter(|rule| {
            any_matches(&rule.subjects, &who.subject)
                || who.groups.iter().any(|group| any_matches(&rule.groups, group))
        })
    }
}

impl PolicyRule {
    fn check(&self) -> anyhow::Result<()> {
        ensure!(
            !self.subjects.is_empty() || !self.groups.is_empty(),
            "it names no subjects or groups"
        );
        ensure!(
            !self.tables.is_empty() || self.metrics || self.queries,
            "it allows no tables and no metrics, and does not set `queries`"
        );
        for Pattern(pattern) in self.subjects.iter().chain(&self.groups).chain(&self.tables) {
            ensure!(pattern.matches('*').count() <= 1, "{pattern:?} has more than one *");
        }
        for Pattern(table) in &self.tables {
            ensure!(table.contains(['.', '*']), "{table:?} is no table: write \"{table}.*\"");
        }
        Ok(())
    }
}

fn any_matches(patterns: &[Pattern], name: &str) -> bool {
    patterns.iter().any(|Pattern(pattern)| match pattern.split_once('*') {
        Some((start, end)) => name.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => pattern == name,
    })
}

/// A claim by its name, or by a path such as Keycloak's `realm_access.roles`.
fn claim<'a>(claims: &'a Value, name: &str) -> Option<&'a Value> {
    claims.get(name).or_else(|| name.split('.').try_fold(claims, |outer, part| outer.get(part)))
}

/// The policy in a file, as that was when it could last be read, and how often it has changed.
pub struct PolicyFile(RwLock<(Arc<Policy>, u64)>);

impl PolicyFile {
    /// Reads `file` now, and again every few seconds.
    pub fn follow(file: &Path) -> anyhow::Result<Arc<Self>> {
        let unreadable = |cause| usage(format!("cannot read {}: {cause:#}", file.display()));
        let policy = Policy::read(file).map_err(unreadable)?;
        let followed = Arc::new(Self(RwLock::new((policy.into(), 0))));
        let (weak, file) = (Arc::downgrade(&followed), file.to_owned());
        std::thread::spawn(move || reload(weak, file));
        Ok(followed)
    }

    pub fn current(&self) -> Arc<Policy> {
        self.0.read().0.clone()
    }
}

impl ReadingPolicy for PolicyFile {
    fn opens_to_readers_of(&self, table: &TableName, other: &TableName) -> bool {
        self.current().lets_readers_search(&table.to_string(), &other.to_string())
    }

    fn edition(&self) -> u64 {
        self.0.read().1
    }
}

fn reload(followed: Weak<PolicyFile>, file: PathBuf) {
    let mut last_complaint = None;
    loop {
        std::thread::sleep(RELOAD_PERIOD);
        let Some(followed) = followed.upgrade() else { return };
        let policy = Policy::read(&file).map_err(|cause| format!("{cause:#}"));
        let complaint = policy.as_ref().err().cloned();
        match policy {
            Ok(policy) if policy != *followed.current() => {
                let next = (Arc::new(policy), followed.edition() + 1);
                followed.current().next.get_or_init(|| next.0.clone());
                *followed.0.write() = next;
                tracing::info!("the access policy has changed");
            }
            Err(error) if complaint != last_complaint => {
                tracing::error!(error, "cannot read the access policy, so the last one stays")
            }
            _ => {}
        }
        metrics::gauge!("lakepin_access_policy_failing").set(u8::from(complaint.is_some()));
        last_complaint = complaint;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_what_a_rule_names_is_allowed() {
        let policy = r#"
            subject-claim = "email"
            groups-claim = "realm.roles"
            allow = [
                { groups = ["robotics"], tables = ["robots.*"] },
                { subjects = ["*@lake.test"], tables = ["public.frames"] },
                { subjects = ["ada@lake.test"], metrics = true },
            ]"#;
        let policy = Policy::parse(policy).unwrap();
        let tables = ["robots.a", "robots.a.b", "robots2.a", "public.frames", "public.frames2"];
        for (email, roles, allowed) in [
            ("ada@lake.test", json!(["sales", "robotics"]), [true, true, false, true, false]),
            ("bob@other.test", json!("robotics"), [true, true, false, false, false]),
            ("eve@lake.test.other.test", json!(["robotics2"]), [false; 5]),
            ("robotics", json!(null), [false; 5]),
        ] {
            let claims = json!({"email": email, "email_verified": true, "realm": {"roles": roles}});
            let who = policy.identify(&claims).unwrap();
            assert_eq!(tables.map(|table| policy.lets_search(&who, table)), allowed, "{email}");
            assert_eq!(policy.lets_read_metrics(&who), email.starts_with("ada"));
        }
        assert!(policy.identify(&json!({"sub": "ada"})).is_err());
    }

    #[test]
    fn an_email_counts_if_it_is_verified_or_if_the_provider_is_trusted_and_says_nothing() {
        for (trusts, expected) in
            [(false, [true, true, false, false]), (true, [true, true, false, true])]
        {
            let policy =
                Policy::parse(&format!("subject-claim = 'email'\ntrust-emails = {trusts}"))
                    .unwrap();
            let passes = |said| {
                policy.identify(&json!({"email": "a@lake.test", "email_verified": said})).is_ok()
            };
            assert_eq!(
                [json!(true), json!("true"), json!(false), json!(null)].map(passes),
                expected
            );
        }
    }

    #[test]
    fn a_table_may_use_the_files_of_one_that_all_its_readers_may_search() {
        let policy = r#"allow = [
            { groups = ["arms"], tables = ["arms.*", "wide.t"] },
            { subjects = ["ada@lake.test"], tables = ["arms.shown", "hr.t"] },
            { subjects = ["*@lake.test"], tables = ["wide.t"] },
            { subjects = ["*"], tables = ["public.t"] },
        ]"#;
        let policy = Policy::parse(policy).unwrap();
        let tables = ["arms.t", "arms.shown", "hr.t", "wide.t", "public.t"];
        for (table, expected) in [
            ("arms.t", [true, true, false, true, true]),
            ("arms.shown", [false, true, false, true, true]),
            ("wide.t", [false, false, false, true, true]),
        ] {
            assert_eq!(tables.map(|other| policy.lets_readers_search(table, other)), expected);
        }
    }

    #[test]
    fn a_slip_is_refused_with_its_place() {
        for (rule, cause) in [
            ("group = ['a']\ntables = ['*']", "line 2"),
            ("tables = ['*']", "rule 1: it names no subjects"),
            ("groups = ['a']", "allows no tables"),
            ("groups = ['a']\ntables = ['robots']", "\"robots.*\""),
            ("groups = ['a']\ntables = ['*.*']", "more than one *"),
        ] {
            let error = format!("{:#}", Policy::parse(&format!("[[allow]]\n{rule}")).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
