//! A report as one web page, which needs no other file.

use std::fmt::Write;

use anyhow::Result;
use keel_load::Point;

use super::plot::{Line, Plot, Scale};
use super::{Report, summary};

const STYLE: &str = "
    body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; max-width: 1000px; margin: 2em auto; padding: 0 1em }
    h1 { font-size: 1.4em; margin: 0; padding: .5em .7em; border-radius: 6px; color: #fff }
    .passed { background: #1a7f4b } .breached { background: #b42318 } .neither { background: #a15c07 }
    h2 { font-size: 1.05em; margin: 1.5em 0 0 }
    h2 span { font-size: .9em; font-weight: normal; margin-left: 1.2em }
    p { color: #556070; margin: .4em 0 }
    table { border-collapse: collapse; width: 100%; margin: 1em 0 }
    th, td { text-align: left; vertical-align: top; padding: .25em 1em .25em 0; border-top: 1px solid #e4e7ec }
    th { white-space: nowrap } td { overflow-wrap: anywhere }
    svg { width: 100%; height: auto; display: block }
";

pub fn page(report: &Report) -> Result<String> {
    let (title, verdict) = (escape(&summary::title(report)), escape(&summary::verdict(report)));
    let class = match report.pass {
        true => "passed",
        false if report.has_failed() => "breached",
        false => "neither",
    };
    let mut page = format!(
        "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>\n<meta name=viewport content='width=device-width'>\n\
         <title>{title}</title>\n<style>{STYLE}</style>\n<h1 class={class}>{verdict}</h1>\n<p>{title}</p>\n<table>\n"
    );
    for (label, figure) in summary::rows(report) {
        writeln!(page, "<tr><th>{}<td>{}", escape(&label), escape(&figure))?;
    }
    if let Some(number) = report.packets_per_core_s {
        writeln!(page, "<tr><th>for each core<td>{number:.0} packets/s")?;
    }
    page += "</table>\n<p>The figures above leave out the warm-up. Latency, loss and refusals also leave out the \
             moments around each fault. The plots leave out nothing.</p>\n";
    for plot in plots(report).iter().filter(|plot| plot.has_data()) {
        writeln!(
            page,
            "<h2>{}{}</h2>\n<p>{}</p>\n{}",
            plot.title,
            plot.legend(),
            plot.note,
            plot.svg(report)?
        )?;
    }
    Ok(page + "</html>\n")
}

fn plots(report: &Report) -> [Plot; 5] {
    let points = &report.traffic.points;
    let traffic = |name, figure: fn(&Point) -> Option<f64>| Line {
        name,
        points: points.iter().map(|point| (point.at_s, figure(point))).collect(),
    };
    let health = |figure: &dyn Fn(f64, Option<f64>, u64) -> Option<f64>| {
        let during = report.health.iter().filter(|(at_s, ..)| *at_s <= report.seconds);
        vec![Line {
            name: "",
            points: during.map(|&(at_s, share, bytes)| (at_s, figure(at_s, share, bytes))).collect(),
        }]
    };
    let live_flows =
        |at_s| points.iter().rfind(|point| point.at_s <= at_s).map_or(0, |point| point.live_flows);
    [
        Plot {
            title: "Throughput",
            note: "Packets delivered each second.",
            scale: Scale::Linear(""),
            lines: vec![traffic("", |point| Some(point.packets_per_s))],
        },
        Plot {
            title: "Latency",
            note: "From when a packet was due to when it was delivered, on a logarithmic scale.",
            scale: Scale::Logarithmic("ms"),
            lines: vec![
                traffic("p50", |point| Some(point.p50_ms).filter(|millis| *millis > 0.0)),
                traffic("p99", |point| Some(point.p99_ms).filter(|millis| *millis > 0.0)),
            ],
        },
        Plot {
            title: "Loss and refusals",
            note: "Packets not delivered within a second, and new flows whose first try was not.",
            scale: Scale::Linear("%"),
            lines: vec![
                traffic("packets lost", |point| Some(100.0 * point.loss)),
                traffic("flows refused", |point| Some(100.0 * point.refused)),
            ],
        },
        Plot {
            title: "Unprotected flows",
            note: "An estimate: the share of shards that are not on two reachable nodes, times the live flows. \
                   It is sampled, so the briefest spells may not show.",
            scale: Scale::Linear(""),
            lines: health(&|at_s, share, _| Some(share? * live_flows(at_s) as f64)),
        },
        Plot {
            title: "Memory",
            note: "Resident, in all the nodes' processes, etcd's included.",
            scale: Scale::Linear("B"),
            lines: health(&|_, _, bytes| (bytes > 0).then_some(bytes as f64)),
        },
    ]
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
