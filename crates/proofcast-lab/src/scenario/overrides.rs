//! `KEY=VALUE` edits of a scenario, for sweeps over one parameter.

use toml::{Table, Value};

use super::{Scenario, ScenarioError};

/// Applies `overrides` to the document `text`.
pub(super) fn apply_overrides(text: &str, overrides: &[String]) -> Result<Scenario, ScenarioError> {
    let mut root = Value::Table(text.parse()?);
    for assignment in overrides {
        apply_override(&mut root, assignment).ok_or_else(|| ScenarioError::Invalid {
            field: assignment.clone(),
            problem: "is not KEY=VALUE with a dotted path to a field".into(),
        })?;
    }
    let scenario: Scenario = root.try_into()?;
    scenario.validate()?;
    Ok(scenario)
}

fn apply_override(root: &mut Value, assignment: &str) -> Option<()> {
    let (path, text) = assignment.split_once('=')?;
    let is_protocol_switch = !path.contains('.') && path != "seed" && root.get(path).is_none();
    let mut keys = is_protocol_switch
        .then_some("protocol")
        .into_iter()
        .chain(path.split('.'));
    let field = keys.try_fold(root, |parent, key| match parent {
        Value::Array(items) => items.get_mut(key.parse::<usize>().ok()?),
        Value::Table(table) => Some(table.entry(key).or_insert(Table::new().into())),
        _ => None,
    })?;
    *field = text.parse().unwrap_or_else(|_| text.into());
    Some(())
}
