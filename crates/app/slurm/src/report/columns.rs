//! The formats of `squeue` and `sinfo`: `%[.][WIDTH]LETTER` among other text, or a list of `NAME[:[.][WIDTH][SUFFIX]]`.

use std::cmp::Reverse;

use anyhow::{Context, Result};

const NAMED_WIDTH: usize = 20;

/// Its letter, its names with spaces between, its title and its value. A field with no letter has a NUL.
pub struct Field<T>(pub char, pub &'static str, pub &'static str, pub fn(&T) -> String);

struct Column<'a, T> {
    field: &'a Field<T>,
    /// 0 for as wide as the value.
    width: usize,
    is_right: bool,
    suffix: String,
}

pub struct Columns<'a, T> {
    prefix: String,
    columns: Vec<Column<'a, T>>,
}

impl<'a, T> Columns<'a, T> {
    pub fn by_letters(fields: &'a [Field<T>], format: &str) -> Result<Self> {
        if format == "%all" {
            let all = fields.iter().filter(|field| field.0 != '\0').map(|field| format!("%{}", field.0));
            return Self::by_letters(fields, &Vec::from_iter(all).join("|"));
        }
        let mut parts = format.split('%');
        let prefix = parts.next().unwrap_or_default().to_owned();
        let column = |part| {
            let (is_right, width, rest) = layout(part);
            let mut letters = rest.chars();
            Ok(Column { field: lettered(fields, letters.next())?, width, is_right, suffix: letters.collect() })
        };
        Ok(Self { prefix, columns: parts.map(column).collect::<Result<_>>()? })
    }

    pub fn by_names(fields: &'a [Field<T>], format: &str) -> Result<Self> {
        let column = |part: &str| {
            let (name, (is_right, width, suffix)) =
                part.split_once(':').map_or((part, (false, NAMED_WIDTH, "")), |(name, rest)| (name, layout(rest)));
            let field = fields.iter().find(|field| field.1.split(' ').any(|known| known.eq_ignore_ascii_case(name)));
            let field = field.with_context(|| format!("the field {name} is not supported by pactfs"))?;
            Ok(Column { field, width, is_right, suffix: suffix.to_owned() })
        };
        Ok(Self { prefix: String::new(), columns: format.split_terminator(',').map(column).collect::<Result<_>>()? })
    }

    pub fn has_any(&self, letters: &str) -> bool {
        self.columns.iter().any(|column| letters.contains(column.field.0))
    }

    pub fn table(&self, rows: &[T], has_header: bool) -> String {
        let header = has_header.then(|| self.line(|field| field.2.to_owned()));
        header.into_iter().chain(rows.iter().map(|row| self.line(|field| field.3(row)))).collect()
    }

    fn line(&self, value: impl Fn(&Field<T>) -> String) -> String {
        let mut line = self.prefix.clone();
        for &Column { field, width, is_right, ref suffix } in &self.columns {
            let value = on_one_line(value(field));
            line += &match width {
                0 => value,
                _ if is_right => format!("{value:>width$.width$}"),
                _ => format!("{value:width$.width$}"),
            };
            line += suffix;
        }
        line + "\n"
    }
}

fn layout(text: &str) -> (bool, usize, &str) {
    let rest = text.trim_start_matches(['.', '-']);
    let (digits, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    (text.starts_with('.'), digits.parse::<u16>().unwrap_or(0).into(), rest)
}

fn lettered<T>(fields: &[Field<T>], letter: Option<char>) -> Result<&Field<T>> {
    let field = fields.iter().find(|field| Some(field.0) == letter);
    field.with_context(|| format!("the field %{} is not supported by pactfs", String::from_iter(letter)))
}

/// Other users choose names and comments. A line break in one could pass for the line of somebody else's job.
pub fn on_one_line(value: String) -> String {
    let breaks = |letter: char| letter.is_control() || matches!(letter, '\u{2028}' | '\u{2029}');
    if value.contains(breaks) { value.replace(breaks, "?") } else { value }
}

/// `order` is a list of letters, each with a `-` before it to reverse it.
pub fn sort<T>(fields: &[Field<T>], order: &str, rows: &mut [T]) -> Result<()> {
    for item in order.rsplit(',') {
        let field = lettered(fields, item.chars().next_back())?;
        // Of two numbers or lengths of time, the longer is the larger. An array's tasks keep their order.
        let key = |row: &T| match field.3(row) {
            value if value.starts_with(|first: char| first.is_ascii_digit()) => {
                let number = value.split('_').next().unwrap_or_default();
                (number.len(), number.to_owned())
            }
            value => (usize::MAX, value),
        };
        if item.starts_with('-') {
            rows.sort_by_cached_key(|row| Reverse(key(row)))
        } else {
            rows.sort_by_cached_key(key)
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIELDS: [Field<(u32, &str)>; 2] =
        [Field('i', "JobID", "JOBID", |row| row.0.to_string()), Field('j', "Name", "NAME", |row| row.1.into())];

    #[test]
    fn a_width_pads_and_cuts() {
        let mut rows = [(9, "a\n7 CD"), (10, "b")];
        sort(&FIELDS, "-i", &mut rows).unwrap();
        let table = Columns::by_letters(&FIELDS, "<%.3i|%3j>%i").unwrap().table(&rows, true);
        assert_eq!(table, "<JOB|NAM>JOBID\n< 10|b  >10\n<  9|a?7>9\n");
        let table = Columns::by_names(&FIELDS, "jobid:.4|,name:,JobID").unwrap().table(&rows[..1], false);
        assert_eq!(table, format!("  10|b{:20}\n", "10"));
        assert!(Columns::by_letters(&FIELDS, "%z").is_err_and(|error| error.to_string().contains("%z")));
    }
}
