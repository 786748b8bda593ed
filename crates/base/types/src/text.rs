//! Makes text that another process chose safe for a terminal, a log line or a web page.

/// Replaces each character that a terminal would act on or hide with its escape, such as `\u{1b}`.
/// These are the control characters, line breaks, and the marks that reverse or join text.
/// Escaping a second time changes nothing.
pub fn escape(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\\' | '\'' | '"' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

/// The text, [escaped](escape), and cut to `max_bytes` and an ellipsis if it is longer.
pub fn printable(text: &str, max_bytes: usize) -> String {
    let mut escaped = escape(text);
    if escaped.len() > max_bytes {
        let end = (0..=max_bytes).rfind(|&end| escaped.is_char_boundary(end));
        escaped.truncate(end.unwrap_or_default());
        escaped.push_str("...");
    }
    escaped
}
