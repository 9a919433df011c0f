//! Reducing Rust source to what decides its bytes: types that can be decoded, the aliases and tags that they use, and
//! the constants of layouts. Comments, visibility and whatever a later format added are left out.

use pactfs_types::Format;
use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Fields, ImplItem, Item};

/// Traits whose types and constants say what is sent, or signed.
const TRAITS: [&str; 2] = ["Protocol", "Claim"];
/// Macros that define types which are encoded, or the parts of keys.
const MACROS: [&str; 3] = ["error_kinds", "number_id", "struct_parts"];
/// The endings of the names of constants that are part of a layout.
const CONSTANTS: [&str; 7] = ["FORMAT", "VERSION", "MAGIC", "_TAG", "CHUNK_BYTES", "PART_BYTES", "SLOT_BYTES"];
/// In the comment of anything but a field, this says which format added it.
const SINCE: &str = "Since format ";

pub struct Outline {
    format: Format,
    /// Each with its crate's name in front.
    definitions: Vec<String>,
    /// By name. Only those that a definition uses count.
    aliases: Vec<(String, String)>,
}

impl Outline {
    pub fn new(format: Format) -> Self {
        Self { format, definitions: Vec::new(), aliases: Vec::new() }
    }

    pub fn add_file(&mut self, crate_name: &str, source: &str) {
        let items = syn::parse_file(source).expect("it compiles").items;
        items.iter().for_each(|item| self.add(crate_name, item));
    }

    pub fn finish(mut self) -> String {
        while let Some(used) =
            self.aliases.iter().position(|(name, _)| self.definitions.iter().any(|it| uses(it, name)))
        {
            self.definitions.push(self.aliases.swap_remove(used).1);
        }
        self.definitions.sort();
        self.definitions.concat()
    }

    fn add(&mut self, crate_name: &str, item: &Item) {
        let (head, members) = match item {
            Item::Struct(it) if self.has(&it.attrs) && is_decoded(&it.attrs) => {
                (format!("struct {}{}", it.ident, serde_options(&it.attrs)), self.fields(&it.fields))
            }
            // Numbered variants are the tags of tables and rows.
            Item::Enum(it) if self.has(&it.attrs) && (is_decoded(&it.attrs) || is_numbered(it)) => {
                let variants = it.variants.iter().enumerate().filter(|(_, variant)| self.has(&variant.attrs));
                let variants = variants.map(|(place, variant)| {
                    let number = variant.discriminant.as_ref().map_or(place.to_string(), |(_, number)| text(number));
                    let fields = Some(self.fields(&variant.fields)).filter(|fields| !fields.is_empty());
                    let fields = fields.map(|fields| format!("({})", fields.join(", "))).unwrap_or_default();
                    format!("{number} {}{fields}{}", variant.ident, serde_options(&variant.attrs))
                });
                (format!("enum {}{}", it.ident, serde_options(&it.attrs)), variants.collect())
            }
            Item::Impl(it) if self.has(&it.attrs) => {
                let name = it.trait_.as_ref().and_then(|(_, path, _)| path.segments.last()).map(|last| &last.ident);
                let Some(name) = name.filter(|name| TRAITS.iter().any(|known| name == known)) else { return };
                let members = it.items.iter().filter_map(|member| match member {
                    ImplItem::Type(it) => Some(format!("{} = {}", it.ident, text(&it.ty))),
                    ImplItem::Const(it) => Some(format!("{} = {}", it.ident, text(&it.expr))),
                    _ => None,
                });
                (format!("{name} {}", text(&it.self_ty)), members.collect())
            }
            Item::Macro(it) if self.has(&it.attrs) && MACROS.iter().any(|known| it.mac.path.is_ident(known)) => {
                (format!("{}!", text(&it.mac.path)), self.arguments(it.mac.tokens.clone()))
            }
            Item::Const(it)
                if self.has(&it.attrs) && CONSTANTS.iter().any(|end| it.ident.to_string().ends_with(end)) =>
            {
                (format!("const {} = {}", it.ident, text(&it.expr)), Vec::new())
            }
            Item::Type(it) if it.generics.params.is_empty() => {
                let alias = format!("{crate_name}: type {} = {}\n", it.ident, text(&it.ty));
                return self.aliases.push((it.ident.to_string(), alias));
            }
            _ => return,
        };
        let members = String::from_iter(members.iter().map(|member| format!("    {member}\n")));
        self.definitions.push(format!("{crate_name}: {head}\n{members}"));
    }

    fn fields(&self, fields: &Fields) -> Vec<String> {
        // A field's comment does not keep it off the wire, so only the attribute counts.
        let present = fields.iter().filter(|field| self.includes(&serde_options(&field.attrs), "Since::<"));
        let lines = present.map(|field| {
            let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
            format!("{name}{}{}", text(&field.ty), serde_options(&field.attrs))
        });
        lines.collect()
    }

    /// What is between a macro's commas, without comments.
    fn arguments(&self, tokens: TokenStream) -> Vec<String> {
        let tokens = Vec::from_iter(tokens);
        let is_comment = |group: &Group| group.delimiter() == Delimiter::Bracket;
        let is_code = |token: &&TokenTree| match token {
            TokenTree::Punct(sign) => sign.as_char() != '#',
            TokenTree::Group(group) => !is_comment(group),
            _ => true,
        };
        let arguments = tokens.split(|token| matches!(token, TokenTree::Punct(sign) if sign.as_char() == ','));
        let is_present = |it: &[TokenTree]| self.includes(&TokenStream::from_iter(it.to_vec()).to_string(), SINCE);
        let present = arguments.enumerate().filter(|(_, argument)| !argument.is_empty() && is_present(argument));
        let code = |argument: &[TokenTree]| text(&TokenStream::from_iter(argument.iter().filter(is_code).cloned()));
        present.map(|(place, argument)| format!("{place} {}", code(argument))).collect()
    }

    /// Whether our format has the type, variant or constant with these attributes.
    fn has(&self, attributes: &[Attribute]) -> bool {
        attributes.iter().all(|attribute| self.includes(&attribute.to_token_stream().to_string(), SINCE))
    }

    /// False if `text` has `mark` in it, followed by the number of a later format than ours.
    fn includes(&self, text: &str, mark: &str) -> bool {
        let digits = text.split_once(mark).and_then(|(_, rest)| rest.split(|c: char| !c.is_ascii_digit()).next());
        digits.and_then(|digits| digits.parse().ok()).is_none_or(|since| Format(since) <= self.format)
    }
}

/// A word that follows a number is a variant's name, and not a type.
fn uses(definition: &str, alias: &str) -> bool {
    let words = Vec::from_iter(definition.split(|c: char| !c.is_alphanumeric()));
    words.windows(2).any(|pair| pair[1] == alias && pair[0].parse::<u64>().is_err())
}

fn is_decoded(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| attribute.path().is_ident("derive") && text(attribute).contains("Deserialize"))
}

fn is_numbered(definition: &syn::ItemEnum) -> bool {
    definition.variants.iter().any(|variant| variant.discriminant.is_some())
}

fn serde_options(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident("serde")).map(|it| format!(" {}", text(it))).collect()
}

/// Tokens, with spaces only between words and after commas.
fn text(tokens: &impl ToTokens) -> String {
    let is_word = |c: char| c.is_alphanumeric() || c == '_';
    tokens.to_token_stream().to_string().split(' ').fold(String::new(), |line, token| {
        let is_spaced = line.ends_with(',') || (line.ends_with(is_word) && token.starts_with(is_word));
        line + if is_spaced { " " } else { "" } + token
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outline(format: u16, source: &str) -> String {
        let mut outline = Outline::new(Format(format));
        outline.add_file("types", source);
        outline.finish()
    }

    #[test]
    fn only_a_marked_change_leaves_the_earlier_format_as_it_was() {
        let source = "#[derive(Deserialize)] enum Ask { Put { at: u64, bytes: Size }, Get } type Size = u32;";
        let is_kept = |from, to| outline(1, &source.replace(from, to)) == outline(1, source);
        assert!(is_kept("at:", "#[serde(with = \"Since::<2>\")] new: u8, at:"));
        assert!(is_kept("Get", "Get, #[doc = \"Since format 2.\"] New"));
        assert!(is_kept("enum", "#[doc = \"A comment.\"] pub enum"));

        assert!(!is_kept("at:", "new: u8, at:"));
        assert!(!is_kept("at:", "#[doc = \"Since format 2.\"] new: u8, at:"));
        assert!(!is_kept("at: u64, bytes: Size", "bytes: Size, at: u64"));
        assert!(!is_kept("Get", "Get, New"));
        assert!(!is_kept("Get", "#[doc = \"Since format 2.\"] New, Get"), "that gives `Get` another number");
        assert!(!is_kept("= u32", "= i32"));
        assert!(!is_kept("enum", "#[serde(remote = \"Self\")] enum"), "its wrapper could write anything");
    }
}
