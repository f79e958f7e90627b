//! Who wrote each line of a bundle, as its source map tells.
//!
//! The compiler puts that in a comment at the end of the JavaScript, so that no run has to read the map. It
//! lists the lines at which the author changes, as in `u1,p20,b900`.

use std::fmt::Write;

use oxc_sourcemap::SourceMap;

const COMMENT: &str = "//# authors=";

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Author {
    User = b'u',
    Package = b'p',
    /// Its helpers, of which one evaluates CommonJS modules.
    Bundler = b'b',
}

/// `None` if no line is a package's.
pub fn comment(map: &SourceMap<'_>) -> Option<String> {
    let is_package = |file: &str| file.split(['/', '\\']).any(|folder| folder == "node_modules");
    let author_of = |file| if is_package(file) { Author::Package } else { Author::User };
    let files = Vec::from_iter(map.get_sources().map(author_of));
    let (mut text, mut last_line, mut last_author) = (COMMENT.to_owned(), None, None);
    for token in map.get_tokens() {
        let author = token.get_source_id().and_then(|id| files.get(id as usize).copied());
        let (author, line) = (author.unwrap_or(Author::Bundler), token.get_dst_line() + 1);
        if last_line.replace(line) != Some(line) && last_author.replace(author) != Some(author) {
            _ = write!(text, "{}{line},", author as u8 as char);
        }
    }
    files.contains(&Author::Package).then_some(text)
}

pub struct Authors<'a>(&'a str);

impl<'a> Authors<'a> {
    /// `None` if all of it is taken for the user's.
    pub fn of(javascript: &'a str) -> Option<Self> {
        javascript.rsplit('\n').next()?.strip_prefix(COMMENT).map(Self)
    }

    /// Lines count from 1.
    pub fn of_line(&self, line: u32) -> Author {
        let changes = self.0.split(',').filter_map(|change| change.split_at_checked(1));
        let so_far = changes.take_while(|(_, first)| first.parse().is_ok_and(|first: u32| first <= line));
        let letter = so_far.last().map(|(letter, _)| letter.as_bytes()[0]);
        [Author::Package, Author::Bundler]
            .into_iter()
            .find(|&it| letter == Some(it as u8))
            .unwrap_or(Author::User)
    }
}
