//! One scrape's answer, in Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use crate::histogram::{BOUNDS_US, Histogram};

/// The names and values of one sample's labels.
pub type Labels<'a> = &'a [(&'static str, &'a dyn Display)];

/// Collects one scrape's samples, in any order, and groups them by name as the format requires.
#[derive(Default)]
pub struct Encoder(BTreeMap<&'static str, String>);

/// A value that can be a sample. Durations are given in seconds, and booleans as 1 or 0.
pub trait MetricValue {
    fn number(self) -> f64;
}

macro_rules! numbers {
    ($($kind:ty),*) => {
        $(impl MetricValue for $kind {
            fn number(self) -> f64 {
                self as f64
            }
        })*
    };
}

numbers!(u8, u32, u64, usize);

impl MetricValue for bool {
    fn number(self) -> f64 {
        self.into()
    }
}

impl MetricValue for Duration {
    fn number(self) -> f64 {
        self.as_secs_f64()
    }
}

impl Encoder {
    pub fn gauge(&mut self, name: &'static str, labels: Labels, value: impl MetricValue, help: &str) {
        sample(self.family(name, "gauge", help), name, labels, value);
    }

    /// A gauge with a sample for each item of a list, which is often empty. Its name and help are given even then, so
    /// that an operator can find it before anything has gone wrong.
    pub fn gauges<const N: usize>(
        &mut self,
        name: &'static str,
        samples: impl IntoIterator<Item = ([(&'static str, impl Display); N], impl MetricValue)>,
        help: &str,
    ) {
        let text = self.family(name, "gauge", help);
        for (labels, value) in samples {
            sample(text, name, &labels.each_ref().map(|(key, value)| (*key, value as &dyn Display)), value);
        }
    }

    pub fn counter(&mut self, name: &'static str, labels: Labels, value: impl MetricValue, help: &str) {
        sample(self.family(name, "counter", help), name, labels, value);
    }

    pub fn histogram(&mut self, name: &'static str, labels: Labels, histogram: &Histogram, help: &str) {
        let (text, counts) = (self.family(name, "histogram", help), histogram.cumulative());
        let bounds = BOUNDS_US.iter().map(|&bound| (bound as f64 / 1e6).to_string()).chain(["+Inf".into()]);
        for (bound, count) in bounds.zip(counts) {
            sample(text, &format!("{name}_bucket"), &[labels, &[("le", &bound)]].concat(), count);
        }
        sample(text, &format!("{name}_sum"), labels, histogram.total());
        sample(text, &format!("{name}_count"), labels, counts[BOUNDS_US.len()]);
    }

    pub fn into_text(self) -> String {
        self.0.into_values().collect()
    }

    fn family(&mut self, name: &'static str, kind: &str, help: &str) -> &mut String {
        self.0.entry(name).or_insert_with(|| format!("# HELP {name} {help}\n# TYPE {name} {kind}\n"))
    }
}

fn sample(text: &mut String, name: &str, labels: Labels, value: impl MetricValue) {
    let escape = |value: String| value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    let pairs =
        Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}=\"{}\"", escape(value.to_string()))));
    let labels = if pairs.is_empty() { String::new() } else { format!("{{{}}}", pairs.join(",")) };
    *text += &format!("{name}{labels} {}\n", value.number());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_of_one_name_stay_together_and_no_label_breaks_out() {
        let mut encoder = Encoder::default();
        encoder.gauge("up", &[("server", &"a\"} 1\n\\")], true, "Up.");
        encoder.counter("busy_seconds_total", &[], Duration::from_millis(1500), "Busy.");
        encoder.gauge("up", &[("server", &7)], false, "Up.");
        let expected = "# HELP busy_seconds_total Busy.\n# TYPE busy_seconds_total counter\nbusy_seconds_total 1.5\n\
                        # HELP up Up.\n# TYPE up gauge\nup{server=\"a\\\"} 1\\n\\\\\"} 1\nup{server=\"7\"} 0\n";
        assert_eq!(encoder.into_text(), expected);
    }

    #[test]
    fn a_bucket_counts_all_that_took_no_longer_than_its_bound() {
        let (mut encoder, histogram) = (Encoder::default(), Histogram::default());
        [100, 101, 99_999_799].into_iter().for_each(|took| histogram.record(Duration::from_micros(took)));
        encoder.histogram("t", &[("drive", &0)], &histogram, "Times.");
        let text = encoder.into_text();
        for (bound, count) in [("0.0001", 1), ("0.0003", 2), ("30", 2), ("+Inf", 3)] {
            assert!(text.contains(&format!("t_bucket{{drive=\"0\",le=\"{bound}\"}} {count}\n")), "{text}");
        }
        assert!(text.ends_with("t_sum{drive=\"0\"} 100\nt_count{drive=\"0\"} 3\n"), "{text}");
    }
}
