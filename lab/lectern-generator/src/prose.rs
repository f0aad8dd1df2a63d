//! Generated lecture text.

use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::choose_item;

/// A course and its vocabulary.
#[derive(Clone, Copy)]
pub(super) struct Course {
    pub name: &'static str,
    terms: [&'static str; 10],
    contexts: [&'static str; 5],
}

const COURSES: [Course; 4] = [
    Course {
        name: "Hydrology and Water Resources",
        terms: [
            "rainfall",
            "runoff",
            "soil moisture",
            "evaporation",
            "peak flow",
            "recharge",
            "sediment load",
            "forest cover",
            "storage",
            "salinity",
        ],
        contexts: [
            "in steep catchments",
            "during the dry season",
            "downstream of a reservoir",
            "after a long storm",
            "on the flood plain",
        ],
    },
    Course {
        name: "Foundations of Public Health",
        terms: [
            "incidence",
            "vaccination",
            "clinic access",
            "nutrition",
            "sanitation",
            "screening",
            "recovery time",
            "exposure",
            "immunity",
            "birth weight",
        ],
        contexts: [
            "in rural districts",
            "among young children",
            "during an outbreak",
            "across income groups",
            "in the control cohort",
        ],
    },
    Course {
        name: "Agricultural Economics",
        terms: [
            "crop yield",
            "market price",
            "farm income",
            "irrigation",
            "credit supply",
            "freight cost",
            "demand",
            "seed quality",
            "land rent",
            "export volume",
        ],
        contexts: [
            "on small farms",
            "after a poor harvest",
            "in regional markets",
            "under a price floor",
            "over a ten-year period",
        ],
    },
    Course {
        name: "Electric Power Systems",
        terms: [
            "peak load",
            "line loss",
            "solar output",
            "grid inertia",
            "voltage drop",
            "battery size",
            "fuel cost",
            "fault current",
            "reserve",
            "reliability",
        ],
        contexts: [
            "on a long feeder",
            "in an island grid",
            "during the evening peak",
            "at high temperature",
            "after a generator trips",
        ],
    },
];

/// There are enough forms that consecutive slides share few phrases, as in a real deck.
const SENTENCE_TEMPLATES: [&str; 48] = [
    "historical records of {0} are sparse before 1970 and often biased upward",
    "plot {0} on a logarithmic axis to reveal seasonal cycles",
    "remote sensing offers a cheap proxy for {0}, at coarser resolution",
    "doubling {0} rarely doubles {1}; returns diminish quickly",
    "local knowledge helps identify outliers in {0} that instruments miss",
    "exercise: derive an upper bound on {0} using last week's figures",
    "regulators usually publish {0} quarterly, rounded to whole units",
    "beyond a critical threshold, {0} collapses and recovers very slowly",
    "uncertainty about {0} dominates every long-range forecast",
    "who pays when {0} falls short {context}?",
    "neighbouring sites can differ threefold in {0} despite similar {1}",
    "calibrate against independent observations, then validate on fresh samples",
    "textbooks treat {0} as linear, although experiments suggest otherwise",
    "monitoring {0} requires trained staff, spare parts and steady funding",
    "correlation between {0} and {1} weakens at monthly time scales",
    "always report confidence intervals alongside any estimate of {0}",
    "pilot projects improved {0} within eighteen months {context}",
    "missing values should be flagged, never silently replaced by zero",
    "feedback through {0} amplifies small disturbances in {1}",
    "reading: chapter 7 covers {0}; skim the appendix for worked examples",
    "cheaper sensors have made continuous logging of {0} practical",
    "policy makers prefer one headline number, which hides wide variation",
    "group discussion: propose two ways of stabilising {0} on a tight budget",
    "extreme events shape {0} far more than typical conditions do",
    "definitions of {0} vary by country, making comparisons awkward",
    "a sensitivity analysis ranks {0} first, followed closely by {1}",
    "short-term gains in {0} may conceal lasting damage elsewhere",
    "sampling twice daily captures nearly all useful detail",
    "climate projections imply greater volatility of {0} by mid-century",
    "start from a rough balance, then refine whichever term looks largest",
    "maintenance delays account for a quarter of unexplained swings in {0}",
    "randomised trials remain rare because they are slow and expensive",
    "key assumption: {0} is spread evenly over the whole study area",
    "communities adapt their behaviour, so yesterday's trend can mislead",
    "next lecture extends this framework to include {0}",
    "check units carefully: mixing annual and daily totals is a common mistake",
    "{0} rises with {1} {context}, but only while {2} stays constant",
    "a 10% change in {0} shifts {1} by about 4% {context}",
    "measure {0} and {1} separately before estimating {2}",
    "{context}, {0} explains most of the variance in {1}",
    "the simple model ignores {0}, so it overstates {1} {context}",
    "field data show no direct link between {0} and {1} once {2} is known",
    "{0} responds to {1} with a lag of two to six weeks",
    "compare {0} with {1}: which one limits {2} {context}?",
    "low {0} is an early warning of a change in {1}",
    "errors in {0} carry over to {1} and, more weakly, to {2}",
    "plan for the worst case of {0} {context}, not for its mean",
    "three surveys (n = 1,240) found that {0} predicts {1} better than {2} does",
];

const TITLE_TEMPLATES: [&str; 6] = [
    "how {0} affects {1}",
    "{0} {context}",
    "estimating {0} from {1}",
    "case study: {0} and {1}",
    "a model of {0} and {1}",
    "why {0} limits {1}",
];

impl Course {
    /// Returns the course for `seed`. Consecutive seeds give different courses.
    pub fn from_seed(seed: u64) -> Self {
        COURSES[(seed % COURSES.len() as u64) as usize]
    }

    /// Returns `count` different capitalized terms, at most 10.
    pub fn choose_labels(&self, rng: &mut ChaCha8Rng, count: usize) -> Vec<String> {
        self.terms
            .choose_multiple(rng, count)
            .map(|term| capitalize_text(term))
            .collect()
    }

    pub fn generate_title(&self, rng: &mut ChaCha8Rng) -> String {
        let template = choose_item(rng, &TITLE_TEMPLATES);
        self.fill_template(rng, template)
    }

    /// Returns `count` sentences of different forms.
    pub fn generate_sentences(&self, rng: &mut ChaCha8Rng, count: usize) -> Vec<String> {
        SENTENCE_TEMPLATES
            .choose_multiple(rng, count)
            .map(|template| {
                self.fill_template(rng, template) + if template.ends_with('?') { "" } else { "." }
            })
            .collect()
    }

    fn fill_template(&self, rng: &mut ChaCha8Rng, template: &str) -> String {
        let mut text = template.replace("{context}", choose_item(rng, &self.contexts));
        for (index, term) in self.terms.choose_multiple(rng, 3).enumerate() {
            text = text.replace(&format!("{{{index}}}"), term);
        }
        capitalize_text(&text)
    }
}

fn capitalize_text(ascii_text: &str) -> String {
    ascii_text[..1].to_uppercase() + &ascii_text[1..]
}
