//! Warnings of the limits at which a cluster refuses flows, given before they are reached.

use super::Answers;
use crate::admin::ShardFill;
use crate::function::{FunctionStatus, Limit, NEARLY_FULL};

impl Answers<'_> {
    pub(super) fn limit_warnings(&self) -> Vec<String> {
        let tables = Limit::new(
            self.answers.iter().flat_map(|answer| &answer.fills).map(ShardFill::table_share),
            NEARLY_FULL,
            "of their room for flows (`flows.max`)",
            "new flows will be refused; raise it or shorten the timeouts, with `keel apply`",
        );
        let tables = FunctionStatus { limits: vec![tables], ..FunctionStatus::default() };
        FunctionStatus::limit_warnings(self.answers.iter().map(|answer| &answer.function).chain([&tables]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::summary::tests::answer;
    use crate::admin::{NodeStatus, NodeView, Summary};

    #[test]
    fn a_table_and_a_limit_of_the_function_are_warned_of_before_they_are_full() {
        let warnings = |records, share| {
            let fills =
                [0, records].map(|records| ShardFill::new(keel_state::TableSize::of(records), 100)).into();
            let limits =
                vec![Limit::new([0.0, share].into_iter(), 0.5, "of their quota", "more will be refused")];
            let function = FunctionStatus { limits, ..FunctionStatus::default() };
            let answers = [NodeStatus { fills, function, ..answer(NodeView::among(0, 1)) }];
            let mut warnings = Summary::new(0, &[], &answers).warnings;
            warnings.retain(|it| it.contains("will be refused"));
            warnings
        };
        assert_eq!(warnings(84, 0.49), [""; 0]);
        for (records, share, words) in
            [(86, 0.0, "86% of their room for flows"), (0, 0.5, "50% of their quota")]
        {
            let warnings = warnings(records, share);
            assert!(matches!(&warnings[..], [only] if only.contains(words)), "{warnings:?}");
        }
    }
}
