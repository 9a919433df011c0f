//! Parsing a spec's TOML and validating it, with the line of each mistake.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use pactfs_types::format::Since;
use pactfs_types::units::{parse_duration, parse_period, parse_size};
use pactfs_types::{FsPath, check_name};
use serde::Deserialize;
use toml::Spanned;

use super::{InputFormat, Lines, Mistake, PartitionMethod, Reduce, Spec, StageProgram, glob_parts};
use crate::counted::Counted;
use crate::glob::Glob;
use crate::queues::Queue;
use crate::resources::Resources;

const SPEC_BYTES_MAX: usize = 64 << 10;
const SIZE_BYTES_MAX: u64 = 1_000_000_000_000_000;
const AFTER_MAX: usize = 100;
const REDUCE_TASKS_MAX: i64 = 10_000;
/// A `memory` with no unit is in bytes. One below this was meant in a larger unit, as other schedulers take it.
const BARE_MEMORY_BYTES_MIN: u64 = 64 << 20;
/// Bounds the depth of brackets, and the number of parts in a dotted key. The parser recurses on their product.
const NESTING_MAX: usize = 8;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenSpec {
    name: Spanned<String>,
    input: Spanned<Vec<Spanned<String>>>,
    #[serde(default)]
    format: InputFormat,
    split: Option<Spanned<toml::Value>>,
    // Gives one map many small files, which cut 1,000 files from 1,000 maps to one. Off, since such a map has no `$PACTFS_INPUT`.
    // Turn it on for many files far smaller than `split`. See journal/grouping-files.md.
    #[serde(default, with = "Since::<8>")]
    group_files: Option<Spanned<bool>>,
    // Takes BGZF with no end-of-file block; there is no gain to measure. Off, since a file whose writer was killed looks
    // the same. Turn it on for a sequencer that writes none. See journal/untidy-input.md.
    #[serde(default)]
    allow_missing_eof: bool,
    output: Spanned<String>,
    // Swaps the new output for the old in one commit; there is no gain to measure. Off, since it removes what was
    // there. Turn it on for a job that is run again into the same place. See journal/job-names.md.
    #[serde(default)]
    replace: bool,
    keep_replaced: Option<Spanned<toml::Value>>,
    after: Option<Spanned<Vec<String>>>,
    // Lets the other tasks finish and keeps their work for `job resume`; the time saved was not measured. Off, since a
    // doomed job then runs on, and maps' output goes through the filesystem, which cost a night 13.3 to 14.0 s against
    // 11.6 to 12.7 when all jobs did so. Turn it on for long tasks of which one may meet a bad sample. See
    // journal/resuming.md and journal/shuffle.md.
    #[serde(default)]
    keep_going: bool,
    max_attempts: Option<Spanned<i64>>,
    timeout: Option<Spanned<String>>,
    duplicates: Option<bool>,
    #[serde(default, with = "Since::<4>")]
    queue: Option<Spanned<String>>,
    #[serde(default)]
    env: BTreeMap<String, Spanned<toml::Value>>,
    setup: Option<WrittenStage>,
    map: WrittenStage,
    combine: Option<WrittenStage>,
    reduce: Option<WrittenStage>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenStage {
    command: Spanned<String>,
    #[serde(default)]
    files: Vec<Spanned<String>>,
    // Lets unmodified programs read and write in the task's transaction. Off, since it needs FUSE and a mount for each
    // attempt, what is read can conflict, and reading takes 6.0 core-seconds a GB against 3.9 on stdin. Turn it on if
    // such a program must change files in place. See journal/read-path.md.
    #[serde(default)]
    mount: bool,
    // Shows the job's snapshot as a folder that cannot conflict and that a worker's tasks cache together, at 3.9
    // core-seconds a GB against `mount`'s 6.0. Off, since it needs FUSE and gains nothing over stdin. Turn it on for
    // programs that open files by name, such as a reference. See journal/read-path.md.
    #[serde(default)]
    data: bool,
    #[serde(default)]
    own_data: bool,
    #[serde(default, with = "Since::<8>")]
    mount_at: Option<Spanned<String>>,
    // Lets tasks list the folders that their siblings write in: 12 such Snakemake jobs needed 12 attempts, not 51. Off,
    // since it allows write skew. Turn it on for programs that read more than they depend on. See journal/snakemake.md.
    #[serde(default, with = "Since::<8>")]
    snapshot_isolation: bool,
    #[serde(default)]
    outputs: Vec<Spanned<String>>,
    #[serde(default, with = "Since::<4>")]
    logs: Vec<Spanned<String>>,
    #[serde(default, with = "Since::<4>")]
    resources: BTreeMap<String, Spanned<u32>>,
    cores: Option<Spanned<i64>>,
    memory: Option<Spanned<toml::Value>>,
    tasks: Option<Spanned<i64>>,
    partition: Option<Spanned<PartitionMethod>>,
}

impl Spec {
    pub fn parse(text: &str) -> Result<(Self, Lines), Mistake> {
        // The parser would keep Windows line endings within a command of several lines.
        let text = &text.replace("\r\n", "\n");
        let newlines = text.match_indices('\n').map(|(offset, _)| offset);
        let source = SpecSource { newlines: newlines.take_while(|&offset| offset < SPEC_BYTES_MAX).collect() };
        if text.len() > SPEC_BYTES_MAX {
            let message = "the spec passes 64KiB here; match inputs with globs, and ship long scripts in `files`";
            return Err(Mistake { line: source.line_at(SPEC_BYTES_MAX), message: message.to_owned() });
        }
        if let Some(offset) = find_deep_nesting(text) {
            let message = "keys or brackets are nested more deeply here than any spec needs";
            return Err(Mistake { line: source.line_at(offset), message: message.to_owned() });
        }
        let written: WrittenSpec = toml::from_str(text).map_err(|error| {
            let line = source.line_at(error.span().map_or(0, |span| span.start));
            let hint = text.lines().nth(line as usize - 1).and_then(pasting_hint);
            Mistake { line, message: error.message().to_owned() + hint.unwrap_or_default() }
        })?;
        Ok((source.check(&written)?, source.lines(&written)))
    }
}

/// Names what came into a refused line from a web page or a word processor, and is hard to see.
fn pasting_hint(line: &str) -> Option<&'static str> {
    line.chars().find_map(|it| match it {
        '\u{a0}' | '\u{200b}' | '\u{202f}' => {
            Some("; the line has a non-breaking or invisible space, so type it again")
        }
        '\u{2018}'..='\u{201f}' => Some("; the line has curly quotes, and TOML takes only straight ones"),
        _ => None,
    })
}

/// Where the text first nests beyond [`NESTING_MAX`], if it does.
fn find_deep_nesting(text: &str) -> Option<usize> {
    use toml_parser::lexer::TokenKind::*;
    let (mut brackets, mut dots) = (0usize, 0);
    let too_deep = toml_parser::Source::new(text).lex().find(|token| {
        match token.kind() {
            LeftCurlyBracket | LeftSquareBracket => brackets += 1,
            RightCurlyBracket | RightSquareBracket => brackets = brackets.saturating_sub(1),
            Dot => dots += 1,
            Equals | Comma | Newline => dots = 0,
            _ => {}
        }
        brackets.max(dots) > NESTING_MAX
    });
    too_deep.map(|token| token.span().start())
}

/// Checks what was written, and says on which line a mistake is.
struct SpecSource {
    newlines: Vec<usize>,
}

impl SpecSource {
    fn check(&self, written: &WrittenSpec) -> Result<Spec, Mistake> {
        let name = written.name.get_ref();
        if check_name(name).is_err() || name.contains(char::is_control) {
            return self.mistake(&written.name, "a job's name has 1 to 255 bytes, and no / or control character");
        }
        if written.input.get_ref().is_empty() {
            return self.mistake(&written.input, "`input` is empty; name a file, a folder or a glob");
        }
        let output = self.path(&written.output)?;
        if let Err(error) = written.output.get_ref().parse().and_then(|path: FsPath| path.check_removable()) {
            return self.mistake(&written.output, error);
        }
        if output.is_root() {
            return self.mistake(&written.output, "the output cannot be /; name a folder below it");
        }
        if let (Some(combine), None) = (&written.combine, &written.reduce) {
            return self.mistake(&combine.command, "[combine] prepares lines for [reduce], which this job lacks");
        }
        if let Some(output) = written.combine.iter().flat_map(|combine| &combine.outputs).next() {
            return self.mistake(output, "[combine] may never run, so it has no `outputs`; give them to [map]");
        }
        if let Some(combine) = written.combine.as_ref().filter(|it| !it.logs.is_empty() || !it.resources.is_empty()) {
            return self
                .mistake(&combine.command, "[combine] has the `logs` and `resources` of [map]; give them there");
        }
        let group_files = written.group_files.as_ref().filter(|it| *it.get_ref());
        if let Some(key) = group_files
            && matches!(written.format, InputFormat::Files | InputFormat::Bytes | InputFormat::EachLine)
        {
            return self.mistake(key, "`group_files` works only with the formats lines, fastq and fastq-interleaved");
        }
        Ok(Spec {
            group_files: group_files.is_some(),
            name: name.clone(),
            input: written.input.get_ref().iter().map(|input| self.input(input)).collect::<Result<_, _>>()?,
            format: written.format,
            split_bytes: written.split.as_ref().map(|split| self.size("split", split)).transpose()?,
            output,
            replace: written.replace,
            keep_replaced: written.keep_replaced.as_ref().map(|time| self.time_to_keep(time)).transpose()?,
            after: written.after.as_ref().map(|after| self.after(after, name)).transpose()?.unwrap_or_default(),
            keep_going: written.keep_going,
            max_attempts: self.count("max_attempts", written.max_attempts.as_ref(), 1..=1000)?.unwrap_or(4),
            timeout: written.timeout.as_ref().map(|timeout| self.duration(timeout)).transpose()?,
            duplicates: written.duplicates.unwrap_or(true),
            env: written.env.iter().map(|(name, value)| self.variable(name, value)).collect::<Result<_, _>>()?,
            setup: written.setup.as_ref().map(|stage| self.plain_stage(stage)).transpose()?,
            map: self.plain_stage(&written.map)?,
            combine: written.combine.as_ref().map(|stage| self.plain_stage(stage)).transpose()?,
            reduce: written.reduce.as_ref().map(|stage| self.reduce(stage)).transpose()?,
            allow_missing_eof: written.allow_missing_eof,
            queue: written.queue.as_ref().map(|queue| self.queue(queue)).transpose()?,
        })
    }

    fn lines(&self, written: &WrittenSpec) -> Lines {
        let stages = [written.setup.as_ref(), Some(&written.map), written.combine.as_ref(), written.reduce.as_ref()];
        let files = stages.into_iter().flatten().flat_map(|stage| &stage.files);
        let resources = |stage: &WrittenStage| {
            let (cores, memory) = (stage.cores.as_ref().map(Spanned::span), stage.memory.as_ref().map(Spanned::span));
            let counted = stage.resources.values().next().map(Spanned::span);
            self.line_at(counted.or(cores).or(memory).unwrap_or(stage.command.span()).start)
        };
        Lines {
            resources: [stages[0], stages[1], stages[3]].map(|stage| stage.map_or(1, resources)),
            name: self.line(&written.name),
            input: written.input.get_ref().iter().map(|input| self.line(input)).collect(),
            output: self.line(&written.output),
            after: written.after.as_ref().map_or(0, |after| self.line(after)),
            queue: self.line(written.queue.as_ref().unwrap_or(&written.name)),
            files: files.map(|file| (file.get_ref().clone(), self.line(file))).collect(),
        }
    }

    fn after(&self, names: &Spanned<Vec<String>>, own: &str) -> Result<Vec<String>, Mistake> {
        match names.get_ref() {
            all if all.len() > AFTER_MAX => self.mistake(names, format!("`after` may name {AFTER_MAX} jobs at most")),
            all if all.iter().any(|name| name == own) => self.mistake(names, "a job cannot wait for itself"),
            all => Ok(all.clone()),
        }
    }

    fn queue(&self, name: &Spanned<String>) -> Result<String, Mistake> {
        Queue::check_name(name.get_ref()).map(|()| name.get_ref().clone()).or_else(|error| self.mistake(name, error))
    }

    fn plain_stage(&self, stage: &WrittenStage) -> Result<StageProgram, Mistake> {
        match (&stage.tasks, &stage.partition) {
            (Some(tasks), _) => self.mistake(tasks, "only [reduce] has `tasks`; `split` decides how many maps run"),
            (_, Some(partition)) => self.mistake(partition, "only [reduce] has `partition`"),
            (None, None) => self.program(stage),
        }
    }

    fn reduce(&self, stage: &WrittenStage) -> Result<Reduce, Mistake> {
        Ok(Reduce {
            program: self.program(stage)?,
            tasks: self.count("tasks", stage.tasks.as_ref(), 1..=REDUCE_TASKS_MAX)?.unwrap_or(1),
            partition: stage.partition.as_ref().map(|partition| *partition.get_ref()).unwrap_or_default(),
        })
    }

    fn program(&self, stage: &WrittenStage) -> Result<StageProgram, Mistake> {
        let command = stage.command.get_ref();
        if command.trim().is_empty() || command.contains('\0') {
            return self.mistake(&stage.command, "`command` must be something that bash can run");
        }
        let needs = Resources {
            cores: self.count("cores", stage.cores.as_ref(), 1..=Resources::CORES_MAX.into())?.unwrap_or(1),
            memory_bytes: stage.memory.as_ref().map_or(Ok(0), |memory| self.memory(memory))?,
        };
        let mut counted = Counted::default();
        for (name, count) in &stage.resources {
            counted.set(name, *count.get_ref()).or_else(|why| self.mistake(count, why))?;
        }
        let outputs =
            stage.outputs.iter().map(|it| self.local_path("outputs", "*.bam", it)).collect::<Result<_, _>>()?;
        let logs = stage.logs.iter().map(|it| self.local_path("logs", "*.log", it)).collect::<Result<_, _>>()?;
        let mount_at = stage.mount_at.as_ref();
        if let Some(at) = mount_at.filter(|at| at.get_ref().parse::<FsPath>().ok().is_none_or(|it| it.name().is_none()))
        {
            return self.mistake(at, "`mount_at` must be the absolute path of a folder on the workers, other than /");
        }
        let WrittenStage { mount, data, own_data, snapshot_isolation, .. } = *stage;
        Ok(StageProgram {
            outputs,
            command: command.clone(),
            mount: mount || mount_at.is_some(),
            mount_at: mount_at.map(|at| at.get_ref().clone()),
            snapshot_isolation,
            data: data || own_data,
            own_data,
            needs,
            counted,
            logs,
        })
    }

    fn local_path(&self, key: &str, example: &str, output: &Spanned<String>) -> Result<String, Mistake> {
        let text = output.get_ref();
        if text.is_empty() || text.starts_with('/') || glob_parts(text).any(|part| check_name(part).is_err()) {
            return self
                .mistake(output, format!("`{key}` are paths below the task's working folder, such as {example:?}"));
        }
        match glob_parts(text).find_map(|part| Glob::new(part).err()) {
            Some(why) => self.mistake(output, format!("{text} is a mistaken glob: {why}")),
            None => Ok(text.clone()),
        }
    }

    fn variable(&self, name: &str, value: &Spanned<toml::Value>) -> Result<(String, String), Mistake> {
        let is_word = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if !is_word || name.chars().next().is_none_or(|first| first.is_ascii_digit()) {
            return self.mistake(value, "a variable's name has letters, digits and _, and starts with no digit");
        }
        match value.get_ref() {
            _ if name.starts_with("PACTFS_") => {
                self.mistake(value, "`env` cannot set variables that start with PACTFS_")
            }
            toml::Value::String(text) if !text.contains('\0') => Ok((name.to_owned(), text.clone())),
            toml::Value::Integer(number) => Ok((name.to_owned(), number.to_string())),
            _ => self.mistake(value, format!("{name} must be a whole number, or a string with no NUL in it")),
        }
    }

    /// A final slash has a glob match only folders. Elsewhere it makes no other spec.
    fn input(&self, text: &Spanned<String>) -> Result<FsPath, Mistake> {
        match text.get_ref().contains(['*', '?', '[']) {
            true => text.get_ref().parse().or_else(|error| self.mistake(text, error)),
            false => self.path(text),
        }
    }

    fn path(&self, text: &Spanned<String>) -> Result<FsPath, Mistake> {
        text.get_ref().parse().map(FsPath::without_final_slash).or_else(|error| self.mistake(text, error))
    }

    fn count(
        &self,
        key: &str,
        value: Option<&Spanned<i64>>,
        range: RangeInclusive<i64>,
    ) -> Result<Option<u32>, Mistake> {
        match value {
            Some(value) if !range.contains(value.get_ref()) => {
                self.mistake(value, format!("`{key}` must be between {} and {}", range.start(), range.end()))
            }
            _ => Ok(value.map(|value| *value.get_ref() as u32)),
        }
    }

    fn memory(&self, value: &Spanned<toml::Value>) -> Result<u64, Mistake> {
        let has_unit = value.get_ref().as_str().is_some_and(|text| text.contains(char::is_alphabetic));
        match self.size("memory", value)? {
            number @ ..BARE_MEMORY_BYTES_MIN if !has_unit => {
                self.mistake(value, format!(r#"`memory` needs a unit, as in "{number}MiB" or "{number}GiB""#))
            }
            bytes => Ok(bytes),
        }
    }

    fn size(&self, key: &str, value: &Spanned<toml::Value>) -> Result<u64, Mistake> {
        let bytes = match value.get_ref() {
            toml::Value::String(text) => parse_size(text).ok().filter(|bytes| (1..SIZE_BYTES_MAX).contains(bytes)),
            toml::Value::Integer(bytes) => u64::try_from(*bytes).ok().filter(|&bytes| bytes > 0),
            _ => None,
        };
        bytes.map_or_else(|| self.mistake(value, format!(r#"`{key}` must be a size such as "1MiB" or "16GiB""#)), Ok)
    }

    fn duration(&self, text: &Spanned<String>) -> Result<Duration, Mistake> {
        let time = parse_duration(text.get_ref()).ok().filter(|time| time.as_millis() > 0);
        time.map_or_else(|| self.mistake(text, r#"`timeout` must be a time such as "90s", "20m" or "6h""#), Ok)
    }

    fn time_to_keep(&self, written: &Spanned<toml::Value>) -> Result<Duration, Mistake> {
        let time = match written.get_ref() {
            toml::Value::Integer(0) => Some(Duration::ZERO),
            toml::Value::String(text) if text == "0" => Some(Duration::ZERO),
            toml::Value::String(text) => parse_period(text).ok().filter(|time| *time <= super::KEEP_REPLACED_MAX),
            _ => None,
        };
        let rule = r#"`keep_replaced` must be 0, or a time of up to "3650d" such as "6h" or "7d""#;
        time.map_or_else(|| self.mistake(written, rule), Ok)
    }

    fn mistake<T, R>(&self, at: &Spanned<T>, message: impl ToString) -> Result<R, Mistake> {
        Err(Mistake { line: self.line(at), message: message.to_string() })
    }

    fn line<T>(&self, value: &Spanned<T>) -> u32 {
        self.line_at(value.span().start)
    }

    fn line_at(&self, offset: usize) -> u32 {
        1 + self.newlines.partition_point(|&newline| newline < offset) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &str = "name = 'a'\ninput = ['/in']\noutput = '/out'\n";

    #[test]
    fn a_replaced_output_is_kept_for_as_many_years_as_was_asked() {
        let text = "name = 'j'\ninput = ['/in']\noutput = '/out'\nreplace = true\nkeep_replaced = '3650d'\nmap.command = 'cat'";
        let (spec, _) = Spec::parse(text).unwrap();
        assert_eq!(spec.replaced_is_kept_for(), Duration::from_secs(3650 * 24 * 3600));
    }

    #[test]
    fn sizes_and_times_are_written_as_they_are_in_flags() {
        let (spec, _) =
            Spec::parse(&format!("{HEAD}split = '64M'\ntimeout = '2min'\n[map]\ncommand = 'cat'\n")).unwrap();
        assert_eq!((spec.split_bytes, spec.timeout), (Some(64 << 20), Some(Duration::from_secs(120))));
    }

    #[track_caller]
    fn check_mistake(text: &str, line: u32, says: &str) {
        let mistake = Spec::parse(text).expect_err("a mistake");
        assert!(mistake.line == line && mistake.message.contains(says), "{mistake:?}");
    }

    #[test]
    fn a_full_spec_is_understood() {
        let text = format!(
            "{HEAD}format = 'fastq-interleaved'\nsplit = '1.5MiB'\ntimeout = '6h'\nreplace = true\n\
             [map]\ncommand = './kmers'\nfiles = ['kmers']\n[reduce]\ncommand = 'cat'\ntasks = 20\npartition = 'range'"
        );
        let (spec, lines) = Spec::parse(&text).unwrap();
        assert_eq!(
            (spec.format, spec.split_bytes, spec.max_attempts),
            (InputFormat::FastqInterleaved, Some(3 << 19), 4)
        );
        assert_eq!(spec.timeout, Some(Duration::from_secs(6 * 3600)));
        assert_eq!(spec.reduce.map(|reduce| (reduce.tasks, reduce.partition)), Some((20, PartitionMethod::Range)));
        assert_eq!(lines.files, [("kmers".to_owned(), 10)]);
    }

    /// Such a spec once overflowed the stack of the scheduler that parsed it.
    /// Bash takes `set -e` with a carriage return for a mistake, and goes on without it.
    #[test]
    fn windows_line_endings_do_not_reach_a_command() {
        let text = format!("{HEAD}map.command = '''\nset -e\nsort > a\n'''\n").replace('\n', "\r\n");
        assert_eq!(Spec::parse(&text).unwrap().0.map.command, "set -e\nsort > a\n");
    }

    #[test]
    fn a_deeply_nested_spec_is_refused() {
        let opening = format!("{{{}=", ["a"; 79].join("."));
        check_mistake(&format!("{HEAD}split = {}1{}", opening.repeat(79), "}".repeat(79)), 4, "nested more deeply");
        // Closing brackets of the wrong kind fool the count, and leave it to the parser's own limit.
        check_mistake(&format!("{HEAD}split = {}", "{a.a.a.a.a.a.a.a=[}}".repeat(2000)), 4, "");
        Spec::parse(&format!("{HEAD}map.command = '{0}' # {0}", "[{.".repeat(99))).unwrap();
    }

    #[test]
    fn every_key_and_format_is_documented() {
        let reference = include_str!("../../../../../docs/reference/job-spec.md");
        // The refusal of an unknown word lists the known ones.
        for (text, quote) in [("unknown = 1", ""), ("map.unknown = 1", ""), ("format = 'unknown'", "\"")] {
            let refusal = Spec::parse(text).unwrap_err().message;
            for word in refusal.split_once("expected one of").unwrap().1.split('`').skip(1).step_by(2) {
                let row = format!("\n| `{quote}{word}{quote}` |");
                assert!(reference.contains(&row), "docs/reference/job-spec.md has no row for `{word}`");
            }
        }
    }

    #[test]
    fn mistakes_name_their_line() {
        let with_map = |top: &str, rest: &str| format!("{HEAD}{top}\n[map]\ncommand = 'cat'\n{rest}");
        check_mistake(HEAD, 1, "missing field `map`");
        check_mistake(&with_map("fromat = 'lines'", ""), 4, "unknown field `fromat`");
        check_mistake(&with_map("format = 'bam'", ""), 4, "fastq-interleaved");
        check_mistake(&with_map("split\u{a0}= 1", ""), 4, "non-breaking");
        check_mistake(&with_map("format = \u{201c}lines\u{201d}", ""), 4, "curly quotes");
        check_mistake(&with_map("split = 'big'", ""), 4, "a size such as");
        check_mistake(&with_map("split = 0", ""), 4, "a size such as");
        check_mistake(&with_map("timeout = '6'", ""), 4, "a time such as");
        check_mistake(&with_map("keep_replaced = 7", ""), 4, "must be 0, or a time");
        check_mistake(&with_map("keep_replaced = '3651d'", ""), 4, "of up to \"3650d\"");
        check_mistake(&with_map("max_attempts = 0", ""), 4, "between 1 and");
        check_mistake(&with_map("split = ", ""), 4, "");
        check_mistake(&with_map("", "cores = 0"), 7, "between 1 and");
        check_mistake(&with_map("", "memory = 'lots'"), 7, "`memory` must be a size");
        for bare in ["16", "'16'", "'1.5 '", "16000", "16_000_000"] {
            check_mistake(&with_map("", &format!("memory = {bare}")), 7, "`memory` needs a unit");
        }
        assert_eq!(Spec::parse(&with_map("", "memory = 1073741824")).unwrap().0.map.needs.memory_bytes, 1 << 30);
        check_mistake(&with_map("env = { PACTFS_TXN = 'x' }", ""), 4, "cannot set");
        check_mistake(&with_map("env = { 'A=B' = 'x' }", ""), 4, "letters, digits");
        check_mistake(&with_map("env.A = ['x']", ""), 4, "whole number");
        for outside in ["/etc/passwd", "a/../..", ""] {
            check_mistake(&with_map("", &format!("outputs = ['{outside}']")), 7, "below the task's working folder");
        }
        check_mistake(&with_map("", "outputs = ['a[']"), 7, "glob");
        check_mistake(&with_map("", "").replace("'/out'", "'/out/.'"), 3, "by its own name");
        check_mistake(&with_map("", "logs = ['/var/log']"), 7, "`logs` are paths below");
        check_mistake(&with_map("queue = 'a b'", ""), 4, "a queue's name");
        check_mistake(&with_map("", "resources = { GPU = 1 }"), 7, "small letters");
        check_mistake(&with_map("", "resources = { out = 1 }"), 7, "uses that word itself");
        check_mistake(&with_map("", "resources = { gpu = 2000 }"), 7, "1024 at most");
        check_mistake(&with_map("", "tasks = 3"), 7, "only [reduce]");
        check_mistake(&with_map("", "[reduce]\ncommand = 'cat'\ntasks = 0"), 9, "between 1 and");
        check_mistake(&with_map("", "[reduce]\ncommand = ' '"), 8, "bash");
        check_mistake(&with_map("", "[combine]\ncommand = 'cat'"), 8, "lacks");
        check_mistake(&with_map("", "").replace("'/in'", "'/a',\n'b'"), 3, "absolute");
        check_mistake(&with_map("", "").replace("'a'", "'a/b'"), 1, "name");
    }
}
