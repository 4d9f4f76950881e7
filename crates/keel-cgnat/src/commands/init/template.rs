//! `examples/keel.toml` as a form to fill in. It is edited by lines, so that each value lands under its comment.

use toml::Value;

const EXAMPLE: &str = include_str!("../../../../../examples/keel.toml");

/// The example's sections, in order.
pub(super) struct Template(Vec<Section>);

/// A header such as `[node]`, and the lines up to the next. The first section has no header.
#[derive(Clone)]
pub(super) struct Section(Vec<String>);

impl Template {
    pub fn new() -> Self {
        let lines: Vec<_> = EXAMPLE.lines().map(str::to_owned).collect();
        Self(lines.chunk_by(|_, next| !next.starts_with('[')).map(|lines| Section(lines.to_vec())).collect())
    }

    pub fn section(&mut self, name: &str) -> &mut Section {
        let at = self.find(name);
        &mut self.0[at]
    }

    /// Replaces a section such as `[[wire.inside.routers]]` with a copy for each of `items`.
    pub fn repeat<T>(&mut self, name: &str, items: &[T], fill: impl Fn(&mut Section, &T)) {
        let at = self.find(name);
        let mut copies = vec![self.0[at].clone(); items.len()];
        // What follows a blank line is about the next section, and stays with the last copy.
        for copy in copies.iter_mut().rev().skip(1) {
            copy.0.truncate(copy.end() + 1);
        }
        copies.iter_mut().zip(items).for_each(|(copy, item)| fill(copy, item));
        self.0.splice(at..=at, copies);
    }

    /// One that the example lacks.
    pub fn add(&mut self, name: &str) -> &mut Section {
        self.0.last_mut().expect("the example has sections").0.push(String::new());
        self.0.push_mut(Section(vec![format!("[{name}]")]))
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(self.find(name));
    }

    pub fn text(&self) -> String {
        self.0.iter().flat_map(|section| &section.0).map(|line| format!("{line}\n")).collect()
    }

    fn find(&self, name: &str) -> usize {
        let is_it = |section: &Section| section.0[0].trim_matches(['[', ']']) == name;
        self.0.iter().position(is_it).unwrap_or_else(|| panic!("the example has no section {name}"))
    }
}

impl Section {
    /// Sets a value in place of the example's or of the commented default, or else at the end.
    pub fn set(&mut self, key: &str, value: impl Into<Value>) -> &mut Self {
        let line = format!("{key} = {}", value.into());
        match self.find(key) {
            Some(at) => self.0[at] = line,
            None => self.0.insert(self.end(), line),
        }
        self
    }

    /// Sets a value that has no default, under the comment that gives an example of it.
    pub fn set_after_example(&mut self, key: &str, value: impl Into<Value>) {
        let at =
            self.0.iter().position(|line| line.contains(&format!("`{key}="))).expect("it has an example");
        self.0.insert(at + 1, format!("{key} = {}", value.into()));
    }

    /// Removes a setting, with the comment above it.
    pub fn unset(&mut self, key: &str) -> &mut Self {
        if let Some(at) = self.find(key) {
            let comment = self.0[..at].iter().rev().take_while(|line| line.starts_with('#')).count();
            self.0.drain(at - comment..=at);
        }
        self
    }

    /// Keeps the section only as an illustration.
    pub fn comment_out(&mut self) {
        let end = self.end();
        self.0[..end].iter_mut().for_each(|line| line.insert_str(0, "#   "));
        self.0.insert(0, "# For example:".to_owned());
    }

    fn find(&self, key: &str) -> Option<usize> {
        self.0.iter().position(|line| line.trim_start_matches("# ").starts_with(&format!("{key} = ")))
    }

    fn end(&self) -> usize {
        self.0.iter().position(String::is_empty).unwrap_or(self.0.len())
    }
}
