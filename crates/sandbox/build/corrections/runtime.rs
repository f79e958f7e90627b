//! Iterators, values, sorting, dates and the stack.

/// An async iterator is closed when the language says, and that is awaited.
pub const ITERATORS: &[(&str, &str)] = &[
    (
        "static __exception int js_parse_for_in_of(",
        "static int guard_async_loop(JSParseState *, int);
        static void set_flag(JSParseState *, int, bool);\n$0",
    ),
    (
        "/* on stack: enum_obj */\n    }",
        "$0 int is_in_turn = is_async ? guard_async_loop(s, label_cont) : 0;
        if (is_in_turn < 0) return -1;",
    ),
    ("/* call the next method */", "set_flag(s, is_in_turn, false);"),
    ("emit_op(s, OP_iterator_get_value_done);", "$0 set_flag(s, is_in_turn, true);"),
    // A spread does not close an iterator that has thrown.
    ("exception:\n    JS_IteratorClose(ctx, enumobj, true);", "exception:"),
    // A plain iterator is closed if a promise that it gives is rejected.
    (
        "static JSValue js_async_from_sync_iterator_next(",
        "static JSValue closer_of(JSContext *, JSValueConst);\n$0",
    ),
    (
        "if (JS_IsException(value_wrapper_promise)) {",
        "bool closes = !done && magic != GEN_MAGIC_RETURN;
        $0 if (closes) JS_IteratorClose(ctx, s->sync_iter, true);",
    ),
    (
        "resolve_reject[1] = JS_UNDEFINED;\n\n        res = perform_promise_then(ctx, value_wrapper_promise,",
        "resolve_reject[1] = closes ? closer_of(ctx, s->sync_iter) : JS_UNDEFINED;
        res = perform_promise_then(ctx, value_wrapper_promise,",
    ),
    (
        "JS_FreeValue(ctx, resolve_reject[0]);\n        JS_FreeValue(ctx, value_wrapper_promise);",
        "$0 JS_FreeValue(ctx, resolve_reject[1]);",
    ),
];

/// A generator that is ended within a loop's pattern closes the loop's iterator.
///
/// Only the `of` after the pattern shows that there is one. So each return leaves a gap of four bytes, which holds
/// the place of the gap before it until it is filled.
pub const LOOP_HEADS: &[(&str, &str)] = &[
    ("} BlockEnv;", "bool is_in_head; uint32_t last_gap; $0"),
    ("be->has_iterator = false;", "$0 be->is_in_head = false; be->last_gap = 0;"),
    (
        "label_expr = emit_goto(s, OP_goto, -1);",
        "$0 break_entry.has_iterator = break_entry.is_async_iterator = is_async;
        break_entry.is_in_head = !is_async;",
    ),
    (
        "if (top->has_iterator || top->label_finally != -1 ||",
        "if (top->is_in_head) {
            emit_op(s, OP_nop);
            emit_u32(s, top->last_gap);
            top->last_gap = s->cur_func->byte_code.size - 4;
        } $0",
    ),
    (
        "if (token_is_pseudo_keyword(s, JS_ATOM_of)) {\n        is_for_of = true;",
        "break_entry.has_iterator = break_entry.is_async_iterator = break_entry.is_in_head = false;
        while (break_entry.last_gap && !dbuf_error(&fd->byte_code)) {
            uint8_t *gap = fd->byte_code.buf + break_entry.last_gap;
            break_entry.last_gap = get_u32(gap);
            memcpy(gap, (uint8_t[]){OP_nip_catch, OP_rot3r, OP_undefined, OP_iterator_close}, 4);
            if (s->token.val == TOK_IN) memset(gap, OP_nop, 4);
        } $0",
    ),
];

pub const VALUES: &[(&str, &str)] = &[
    // An array whose length is read-only gets no element in its spare room.
    (
        "if (likely(new_len <= p->u.array.u1.size)) {\n                                    p->u.array.u.values[idx] = val;",
        "if (get_shape_prop(p->shape)->flags & JS_PROP_WRITABLE) $0",
    ),
    // Of a negative BigInt and a negative number, the one with the greater exponent is the lesser.
    ("if (f != e) {\n            if (f < e)", "if (f != e) { if ((f < e) != a_sign)"),
    // Spreading a string into an object gives its characters.
    (
        "bool is_enumerable;\n\n    if (JS_VALUE_GET_TAG(source) != JS_TAG_OBJECT)",
        "bool is_enumerable;
        if (JS_IsString(source)) {
            if (JS_IsException(val = JS_ToObject(ctx, source))) return -1;
            ret = JS_CopyDataProperties(ctx, target, val, excluded, setprop);
            return JS_FreeValue(ctx, val), ret;
        }
        if (!JS_IsObject(source))",
    ),
    // `NaN` is an index that no typed array has, and so no name of a property.
    (
        "const uint8_t *r = str8(p), *r_end = str8(p) + len;",
        r#"$0 if (len == 3 && !memcmp(r, "NaN", 3)) return JS_NAN;"#,
    ),
    // RFC 3339 allows lower case.
    ("string_skip_char(sp, &p, 'T')", "string_skip_char(sp, &p, 'T') || string_skip_char(sp, &p, 't')"),
    ("if (sgn != 'Z') {", "if (sgn != 'Z' && sgn != 'z') {"),
    // The source of a regular expression escapes every line terminator.
    (
        "case '/':\n            if (!bra) {",
        r#"case 0x2028: case 0x2029: string_buffer_puts8(b, "\\u202"); c += '8' - 0x2028; break;
        case '/': if (!bra) {"#,
    ),
    // A long string that was made with `+` is a rope, which has a tag of its own.
    (
        "} else if (tag1 == tag2) {\n        res = js_strict_eq2(",
        "} else if (tag1 == tag2 || (tag_is_string(tag1) && tag_is_string(tag2))) { res = js_strict_eq2(",
    ),
    (
        "/* fast path for float64/int */\n        goto float64_compare;\n    } else {",
        "$0 if (tag1 == JS_TAG_STRING_ROPE) tag1 = JS_TAG_STRING;
        if (tag2 == JS_TAG_STRING_ROPE) tag2 = JS_TAG_STRING;",
    ),
    // A tagged template's strings are frozen, also when they come from bytecode.
    (
        "        JS_PreventExtensions(ctx, obj);\n    }\n    return obj;",
        "if (seal_template_obj(ctx, obj)) goto fail; } return obj;",
    ),
    // A literal's computed key is converted before its value is computed.
    (
        "if (js_parse_assign_expr(s))\n                goto fail;\n            if (name == JS_ATOM_NULL) {",
        "if (name == JS_ATOM_NULL) emit_op(s, OP_to_propkey); $0",
    ),
];

/// `guest/sort.h` sorts. It is stable, so an item need not know where it was.
pub const SORTING: &[(&str, &str)] = &[
    ("    int64_t pos;\n} ValueSlot;", "} ValueSlot;"),
    ("array[pos].pos = i;", ""),
    ("return (ap->pos > bp->pos) - (ap->pos < bp->pos);", "return 0;"),
    (
        "static int js_array_cmp_generic(",
        "static void sort_slots(ValueSlot *, int, struct array_sort_context *);
        static JSValue sort_typed_array(JSValueConst, int, JSValueConst);\n$0",
    ),
    ("rqsort(array, pos, sizeof(*array), js_array_cmp_generic, &asc);", "sort_slots(array, pos, &asc);"),
    // The comparator may have overwritten an item that keeps its place.
    ("if (array[n].pos == n) {", "if (len < 2) {"),
    (
        "if (len > 1) {\n        switch (p->class_id) {",
        "if (len > 1 && !JS_IsUndefined(tsc.cmp)) return sort_typed_array(this_val, len, tsc.cmp); $0",
    ),
];

/// The parser of dates that are not in ISO's form takes any number that fits nowhere else for the year.
pub const DATES: &[(&str, &str)] = &[
    // A date has one year, which is not between its other numbers.
    ("bool has_year = false;", "$0 bool year_is_last = false;"),
    (
        "if (p - p_start > 2) {",
        "bool is_year = p - p_start > 2 || val < 1 || val > 31;
        if (year_is_last || (is_year && has_year)) return false;
        year_is_last = is_year && num_index > 0; $0",
    ),
    (
        "fields[0] = val;\n                    has_year = true;\n                }\n            }\n        } else",
        "if (has_year) return false; $0",
    ),
    // Neither the offset after a zone's name nor the tenth digit of a fraction starts a year.
    ("if (has_time && string_get_tzoffset(", "if ((has_time || !*is_local) && string_get_tzoffset("),
    ("if (p - p_start == 9)\n                break;", ""),
];

/// Recursion that the engine's own check misses ends the run, and no `catch` follows.
pub const STACK: &[(&str, &str)] = &[
    // It measures the stack that is in memory, of which WebAssembly gives a function none unless it needs some.
    (
        "sp = js_get_stack_pointer() - alloca_size;",
        r#"if (__builtin_constant_p(alloca_size)) { char frame[64]; __asm__ volatile("" : : "r"(frame)); } $0"#,
    ),
    // A built-in iterator calls the one that it wraps directly.
    (
        "p->u.cfunc.cproto == JS_CFUNC_iterator_next) {",
        "$0 if (js_check_stack_overflow(ctx->rt, 0)) return *pdone = false, JS_ThrowStackOverflow(ctx);",
    ),
];

/// See `guest/last_match.h`.
pub const LAST_MATCH: &[(&str, &str)] = &[
    ("static JSValue js_regexp_exec(", "static void note_match(JSString *, uint8_t **, int);\n$0"),
    ("if (rc != 1) {", "if (rc == 1) note_match(str, capture, lre_get_capture_count(re_bytecode)); $0"),
    (
        "str_buf, last_index, str->len, shift, ctx);",
        "$0 if (ret == 1) note_match(str, capture, lre_get_capture_count(re_bytecode));",
    ),
];

/// A call takes a few more than in Node.js, in place of 65,535.
pub const ARGUMENTS: &[(&str, &str)] = &[
    ("uint16_t arg_count;\n    bool is_strict_mode;", "uint32_t arg_count; bool is_strict_mode;"),
    (
        "if (len > JS_MAX_LOCAL_VARS) {",
        r#"if (len > 1 << 17) return JS_ThrowRangeError(ctx, "a call has too many arguments"), NULL; if (false) {"#,
    ),
];
