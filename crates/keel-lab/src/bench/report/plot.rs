//! Figures over the time of a run, as SVG, with the warm-up shaded and the faults marked.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::ranged1d::ValueFormatter;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use super::Report;

const SIZE: (u32, u32) = (1000, 230);
/// Blue and orange can be told apart with any common colour blindness.
const COLOURS: [RGBColor; 2] = [RGBColor(0x1f, 0x63, 0xb5), RGBColor(0xe0, 0x7b, 0x00)];
const FAULT: RGBColor = RGBColor(0xb4, 0x23, 0x18);
const TEXT: RGBColor = RGBColor(0x55, 0x60, 0x70);
const GRID: RGBColor = RGBColor(0xe4, 0xe7, 0xec);
/// The faults' labels take turns on this many rows, so that neighbours do not collide.
const LABEL_ROWS: usize = 2;
const ROW_HEIGHT: i32 = 14;

type Chart<'a, 'b, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, Y>>;

pub struct Plot {
    pub title: &'static str,
    pub note: &'static str,
    pub scale: Scale,
    pub lines: Vec<Line>,
}

/// With the unit that follows each number.
#[derive(Clone, Copy)]
pub enum Scale {
    Linear(&'static str),
    Logarithmic(&'static str),
}

pub struct Line {
    /// Empty for a plot's only line.
    pub name: &'static str,
    /// Seconds from time 0, and the figure. The line breaks where there is none.
    pub points: Vec<(f64, Option<f64>)>,
}

impl Plot {
    pub fn has_data(&self) -> bool {
        self.figures().next().is_some()
    }

    /// As HTML, since inside the plot it could hide a line.
    pub fn legend(&self) -> String {
        let named = self.lines.iter().zip(COLOURS).filter(|(line, _)| !line.name.is_empty());
        named
            .map(|(line, RGBColor(r, g, b))| {
                format!("<span style='color:rgb({r},{g},{b})'>━ {}</span>", line.name)
            })
            .collect()
    }

    pub fn svg(&self, report: &Report) -> Result<String> {
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
            let mut builder = ChartBuilder::on(&area);
            builder.margin_top(ROW_HEIGHT * LABEL_ROWS as i32 + 4).margin_right(30);
            builder.x_label_area_size(24).y_label_area_size(70);
            let (times, highest) = (-report.warmup_s..report.seconds, self.figures().fold(0.0, f64::max));
            match self.scale {
                Scale::Linear(_) => {
                    let range = 0.0..if highest > 0.0 { 1.08 * highest } else { 1.0 };
                    self.draw(builder.build_cartesian_2d(times, range.clone())?, range, report)?;
                }
                Scale::Logarithmic(_) => {
                    let lowest = self.figures().fold(highest, f64::min);
                    // A little beyond whole decades, or rounding may take the outermost labels.
                    let decade = |figure: f64| 10f64.powf(figure.log10().floor());
                    let range = 0.95 * decade(lowest)..10.5 * decade(highest);
                    self.draw(builder.build_cartesian_2d(times, range.clone().log_scale())?, range, report)?;
                }
            }
            area.present()?;
        }
        Ok(svg)
    }

    fn figures(&self) -> impl Iterator<Item = f64> {
        self.lines.iter().flat_map(|line| &line.points).filter_map(|(_, figure)| *figure)
    }

    fn draw<Y>(&self, mut chart: Chart<'_, '_, Y>, range: Range<f64>, report: &Report) -> Result<()>
    where
        Y: Ranged<ValueType = f64> + ValueFormatter<f64>,
    {
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID)
            .axis_style(TEXT)
            .label_style(font(&TEXT))
            .x_labels(20)
            .y_labels(6)
            .x_label_formatter(&|seconds| format!("{} s", rounded(*seconds)))
            .y_label_formatter(&|figure| self.scale.label(*figure))
            .draw()?;
        mark_events(&chart, range, report)?;
        for (line, colour) in self.lines.iter().zip(COLOURS) {
            for stretch in line.points.split(|(_, figure)| figure.is_none()) {
                let points = stretch.iter().filter_map(|&(at_s, figure)| Some((at_s, figure?)));
                chart.draw_series(LineSeries::new(points, colour.mix(0.85).stroke_width(2)))?;
            }
        }
        Ok(())
    }
}

fn mark_events<Y: Ranged<ValueType = f64>>(
    chart: &Chart<'_, '_, Y>,
    range: Range<f64>,
    report: &Report,
) -> Result<()> {
    let area = chart.plotting_area();
    let label = |at_s: f64, row: usize, text: &str, colour| {
        let style = font(colour).pos(Pos::new(HPos::Center, VPos::Bottom));
        let above = (0, -3 - ROW_HEIGHT * row as i32);
        area.draw(&(EmptyElement::at((at_s, range.end)) + Text::new(text.to_owned(), above, style)))
    };
    if report.warmup_s > 0.0 {
        area.draw(&Rectangle::new(
            [(-report.warmup_s, range.start), (0.0, range.end)],
            TEXT.mix(0.12).filled(),
        ))?;
        label(-report.warmup_s / 2.0, 0, "warm-up", &TEXT)?;
    }
    for (number, fault) in report.faults.iter().enumerate() {
        area.draw(&PathElement::new([(fault.at_s, range.start), (fault.at_s, range.end)], FAULT.mix(0.6)))?;
        label(fault.at_s, number % LABEL_ROWS, &fault.what, &FAULT)?;
    }
    Ok(())
}

fn font(colour: &'static RGBColor) -> TextStyle<'static> {
    ("sans-serif", 15).into_font().color(colour)
}

impl Scale {
    /// As in 250 k, 1.5 GB or 0.1 ms.
    fn label(self, figure: f64) -> String {
        let (size, prefix, unit) = match self {
            Self::Linear(unit) if figure >= 1e9 => (1e9, "G", unit),
            Self::Linear(unit) if figure >= 1e6 => (1e6, "M", unit),
            Self::Linear(unit) if figure >= 1e3 => (1e3, "k", unit),
            Self::Linear(unit) | Self::Logarithmic(unit) => (1.0, "", unit),
        };
        format!("{} {prefix}{unit}", rounded(figure / size))
    }
}

/// Without the noise in a float's last digits, or the sign of a zero.
fn rounded(figure: f64) -> f64 {
    (figure * 1e6).round() / 1e6 + 0.0
}
