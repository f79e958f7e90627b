//! What the parser accepts. A deploy has another parser before this one, so only `eval` and `new Function` show it.

pub const GRAMMAR: &[(&str, &str)] = &[
    // A field called `get` or `set` can have a generator on the next line.
    (
        "/* get x(), set x() */\n            name = JS_DupAtom(s->ctx, s->token.u.ident.atom);\n            \
        if (next_token(s))\n                goto fail1;\n            if (",
        "$0 s->token.val == '*' ||",
    ),
    // A pattern starts its assignment, and is no operand, as in `1 + [a] = b`.
    ("typedef struct JSParseState {", "$0 const uint8_t *assignment_start;"),
    ("JSAtom name0 = JS_ATOM_NULL;", "$0 s->assignment_start = s->token.ptr;"),
    (
        "if (js_parse_skip_parens_token(s, &skip_bits, false) == '=') {",
        "if (s->token.ptr == s->assignment_start && js_parse_skip_parens_token(s, &skip_bits, false) == '=') {",
    ),
    // A target in brackets gives its default no name, as in `[(g) = () => 1] = []`.
    ("if (s->token.val == '=') {  /* handle optional default value */", NOTE_BRACKETS),
    ("if (s->token.val == '=' && !has_spread) {", NOTE_BRACKETS),
    ("OP_get_ref_value)\n                    set_object_name(s, var_name);", NAME_UNLESS_IN_BRACKETS),
    ("OP_get_ref_value)\n                        set_object_name(s, var_name);", NAME_UNLESS_IN_BRACKETS),
    // A `new` takes one list of arguments, and leaves the next to a `new` before it. A bundle can have this too.
    ("accept_lparen = true;", ""),
    (
        "} else if (s->token.val == '(' && accept_lparen) {",
        "} else if (s->token.val == '(' && (accept_lparen || call_type == FUNC_CALL_NEW)) {",
    ),
];

const NOTE_BRACKETS: &str = "$0 bool in_brackets = s->last_ptr[-1] == ')';";
const NAME_UNLESS_IN_BRACKETS: &str = "OP_get_ref_value) { if (!in_brackets) set_object_name(s, var_name); }";
