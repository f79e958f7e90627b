//! The changes to the engine's source that are for speed alone, each as its text and what replaces it.
//! journal/computing.md has what they gain.

/// Each of these gets the prefix `engine_`, and a file in `guest/fast/` defines the name anew.
pub const REPLACED: &[&str] = &[
    "js_malloc_rt",
    "js_calloc_rt",
    "js_realloc_rt",
    "js_free_rt",
    "js_free_value_rt",
    "js_new_shape",
    "add_property",
    "JS_NewObject",
    "JS_NewArray",
    "JS_NewArrayFrom",
    "js_closure",
    "JS_HasProperty",
    "JS_GetGlobalVar",
    "js_strict_eq_slow",
    "JS_ToBoolFree",
    "__JS_AtomToValue",
    "JS_ConcatString2",
    "JS_ValueToAtom",
    "JS_DefinePropertyValueValue",
    "JS_SetPropertyInt64",
    "JS_GetPropertyInt64",
    "js_get_length64",
    "JS_ArraySpeciesCreate",
    "js_for_of_next",
    "js_new_string8_len",
    "js_string_concat",
    "js_compile_regexp",
    "JS_EvalObject",
    "JS_TryGetPropertyInt64",
    "js_array_cmp_generic",
    "JS_IsInstanceOf",
    "JS_DefineObjectName",
    "js_for_of_start",
    "JS_ToStringCheckObject",
    "JS_ToString",
    "JS_ToInt32Clamp",
    "js_regexp_get_flags",
    "js_regexp_test",
    "js_regexp_exec",
    "js_regexp_Symbol_replace",
    "js_regexp_Symbol_split",
];

pub const ENGINE: &[(&str, &str)] = &[
    // WebAssembly has no computed goto, and the compiler's stand-in for one takes a second table.
    ("#define DIRECT_DISPATCH  1", "#define DIRECT_DISPATCH  0"),
    // Local time is UTC. The C library took 0.4 ms of each run to find that out.
    ("static int getTimezoneOffset(int64_t time) {", "$0 return 0;"),
    // The host interrupts by epochs, so the engine need not count its calls and jumps.
    ("if (unlikely(--ctx->interrupt_counter <= 0)) {", "if (0) {"),
    // A call to a built-in need not set up the interpreter's frame.
    (
        "ret_val = JS_CallInternal(ctx, call_argv[-1], call_argv[-2],\n",
        "if (JS_IsObject(call_argv[-1]) && JS_VALUE_GET_OBJ(call_argv[-1])->class_id == JS_CLASS_C_FUNCTION)
            ret_val = call_uncompiled(call_argv[-1], call_argv[-2], JS_UNDEFINED, call_argc, call_argv, 0);
        else $0",
    ),
    // With a second way into the interpreter's loop, WebAssembly needs another loop and another dispatch around it.
    ("    size_t alloca_size;\n\n#ifdef ENABLE_DUMPS", "bool starts_by_throwing = false; $0"),
    ("if (s->throw_flag)\n                goto exception;\n            else\n", "starts_by_throwing = s->throw_flag;"),
    (
        "    for(;;) {\n        int call_argc;",
        "if (unlikely(*(volatile bool *)&starts_by_throwing)) { starts_by_throwing = false; goto exception; } $0",
    ),
    (
        "CASE(OP_get_field2):\n",
        "$0 if (JS_IsString(sp[-1]) && find_string_method(get_u32(pc), sp)) { pc += 4; sp++; BREAK; }",
    ),
    (
        "} else {\n                get_length_slow_path:",
        "} else if (JS_VALUE_GET_TAG(obj) == JS_TAG_STRING) { val = js_int32(JS_VALUE_GET_STRING(obj)->len); $0",
    ),
    (
        "CASE(OP_get_array_el):\n",
        "$0 if (JS_VALUE_GET_TAG(sp[-2]) == JS_TAG_STRING && JS_VALUE_GET_TAG(sp[-1]) == JS_TAG_INT
            && (uint32_t)JS_VALUE_GET_INT(sp[-1]) < JS_VALUE_GET_STRING(sp[-2])->len) {
            JSValue unit = js_new_string_char(ctx, string_get(JS_VALUE_GET_STRING(sp[-2]), JS_VALUE_GET_INT(sp[-1])));
            JS_FreeValue(ctx, sp[-2]);
            sp[-2] = unit;
            sp--;
            BREAK;
        }",
    ),
    // Superinstructions: the commonest successors are taken without the loop's dispatch and its check of the epoch.
    (
        "        SWITCH(pc) {\n        CASE(OP_push_i32):",
        "_Pragma(\"unroll\") for (int n = 0; n < 2; n++) {
            if (*pc != OP_get_loc_check || JS_IsUninitialized(var_buf[get_u16(pc + 1)])) break;
            if (pc[3] == OP_get_field && read_own_field(var_buf[get_u16(pc + 1)], get_u32(pc + 4), sp)) { sp++, pc += 8; continue; }
            *sp++ = js_dup(var_buf[get_u16(pc + 1)]);
            pc += 3;
        } $0",
    ),
    (
        "sp[-2] = js_bool(JS_VALUE_GET_INT(op1) binary_op JS_VALUE_GET_INT(op2));",
        "if (*pc == OP_if_false8) { \\
            pc += JS_VALUE_GET_INT(op1) binary_op JS_VALUE_GET_INT(op2) ? 2 : 1 + (int8_t)pc[1]; \\
            sp -= 2; \\
            BREAK; \\
        } $0",
    ),
    // A scope starts with one of these for each of its variables.
    (
        "set_value(ctx, &var_buf[idx], JS_UNINITIALIZED);",
        "$0 for (; !is_single && *pc == OP_set_loc_uninitialized; pc += 3) set_value(ctx, &var_buf[get_u16(pc + 1)], JS_UNINITIALIZED);",
    ),
    ("*sp++ = JS_NewObject(ctx);", "*sp++ = new_literal();"),
    // `x >>> 0` is how a program keeps a sum or a hash to 32 bits.
    (
        "CASE(OP_shr):\n",
        "$0 if (JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(sp[-2])) && JS_VALUE_GET_TAG(sp[-1]) == JS_TAG_INT
            && fabs(JS_VALUE_GET_FLOAT64(sp[-2])) < 0x1p63) sp[-2] = js_int32((int64_t)JS_VALUE_GET_FLOAT64(sp[-2]));",
    ),
    // Setting the length drops what `splice` has left over. Deleting it would make the array a slow one.
    (
        "for (k = len; k-- > new_len; ) {",
        "if (!js_is_fast_array(ctx, obj) || !(get_shape_prop(JS_VALUE_GET_OBJ(obj)->shape)->flags & JS_PROP_WRITABLE)) $0",
    ),
    // These are for guest/layout.h.
    ("static inline bool __JS_AtomIsConst(JSAtom v)\n{", "static int32_t first_counted_atom = JS_ATOM_END;\n$0"),
    ("return (int32_t)v < JS_ATOM_END;", "return (int32_t)v < first_counted_atom;"),
    // The rest are for guest/fast/.
    ("rt = mf->js_calloc(opaque, 1, sizeof(JSRuntime));", "rt = &only_runtime;"),
    ("ms.malloc_size += rt->mf.js_malloc_usable_size(rt) + MALLOC_OVERHEAD;", ""),
    (
        "static void js_arena_init(JSRuntime *rt)",
        "static JSRuntime only_runtime;
        static int define_field(JSContext *, JSValueConst, JSAtom, JSValue, int);
        static JSValue new_literal(void);
        static inline bool read_own_field(JSValueConst, JSAtom, JSValue *);
        static inline int ascii_prefix(const uint8_t *, int);
        static bool has_flags(JSValueConst, JSValueConst);
        static JSValue iso_date(JSContext *, const int *);
        static JSValue call_uncompiled(JSValueConst, JSValueConst, JSValueConst, int, JSValueConst *, uint64_t);
        static inline bool find_string_method(JSAtom, JSValue *);
        static JSValue stringify_plainly(JSValueConst), parse_plainly(const char *, size_t);
        $0",
    ),
    ("if (JS_IsUndefined(flags1)) {\n            bc = js_dup(", "if (JS_IsUndefined(flags1) || has_flags(pat, flags1)) { bc = js_dup("),
    // Most of a text can be searched sixteen bytes at a time.
    ("count = 0;\n        for (pos = 0; pos < len; pos++) {", "count = 0; for (pos = ascii_prefix(src, len); pos < len; pos++) {"),
    ("uint8_t is_HTMLDDA : 1;", "$0 uint8_t frameless : 6, is_from_load : 1;"),
    ("p->is_HTMLDDA = 0;", "$0 p->frameless = p->is_from_load = 0;"),
    ("uint32_t prop_hash_seed : 31;", "uint32_t is_kept : 1, prop_hash_seed : 30; JSShape *successor;"),
    ("sh->prop_hash_seed = rt->prop_hash_seed;", "sh->is_kept = sh->prop_hash_seed = 0, sh->successor = NULL;"),
    ("sh->is_hashed = false;\n    if (sh->proto) {", "sh->is_kept = false, sh->successor = NULL; $0"),
    // A name's hash depends on nothing else, so compiled code has it as a constant. Small tables are half empty.
    ("return hash_uintptr(atom ^ seed) >> shift;", "return atom * 0x9E3779B97F4A7C15 >> 32 & mask;"),
    ("while (new_hash_size < new_size)\n        new_hash_size = 2", "while (new_hash_size < new_size << (new_size <= 256)) new_hash_size = 2"),
    ("    switch (p->kind) {\n    case JS_STRING_KIND_NORMAL:", "if (likely(p->kind == JS_STRING_KIND_NORMAL)) return p + 1; $0"),
    // An array has no special properties but its elements.
    (
        "if (unlikely(p->is_exotic)) {\n                            /* XXX: should avoid the slow path for arrays\n                               and typed arrays by ensuring that 'prop' is\n                               not numeric */\n                            obj = JS_MKPTR(JS_TAG_OBJECT, p);\n                            goto get_field2_slow_path;",
        "if (p->class_id != JS_CLASS_ARRAY || __JS_AtomIsTaggedInt(atom)) $0",
    ),
    (
        "JS_DefinePropertyValue(ctx, sp[-2], atom, sp[-1],\n                                             JS_PROP_C_W_E | JS_PROP_THROW);",
        "define_field(ctx, sp[-2], atom, sp[-1], JS_PROP_C_W_E | JS_PROP_THROW);",
    ),
    (
        "if (part & 1) { /* date part */",
        "if (fmt == 2 && y >= 0 && y <= 9999) return iso_date(ctx, (int[]){y, mon + 1, d, h, m, s, ms}); $0",
    ),
    (
        "// stringify(val, replacer, space)",
        "JSValue plain = JS_IsUndefined(argv[1]) && JS_IsUndefined(argv[2]) ? stringify_plainly(argv[0]) : JS_UNDEFINED;
        if (!JS_IsUndefined(plain)) return plain;",
    ),
    (
        "if (argc > 1 && JS_IsFunction(ctx, argv[1])) {\n        JSONParseRecord",
        "if (argc == 1 && !JS_IsUndefined(obj = parse_plainly(str, len))) return JS_FreeCString(ctx, str), obj; $0",
    ),
];

pub const REGEXP: &[(&str, &str)] = &[
    ("if (unlikely(--s->interrupt_counter <= 0)) {", "if (0) {"),
    ("static intptr_t lre_exec_backtrack(", "#include \"fast/matcher.h\"\n$0"),
    ("pc = pc + (int)val;\n                }", "$0 SPLIT_SHORT_CUTS"),
    (
        "ret = lre_exec_backtrack(s, capture, bc_buf + RE_HEADER_LEN, cptr);",
        "if ((ret = match_if_compiled(s, capture, bc_buf, cptr)) > 1)
            ret = lre_exec_backtrack(s, capture, past_needless_search(bc_buf + RE_HEADER_LEN, re_flags), cptr);",
    ),
    // These are for guest/hot/pattern_stencils.h.
    ("static int lre_poll_timeout(", "static inline int match_if_compiled(REExecContext *, uint8_t **, const uint8_t *, const uint8_t *);\n$0"),
    ("#define RE_HEADER_LEN 8", "#define RE_HEADER_TIERS 8\n#define RE_HEADER_LEN 16"),
    ("dbuf_put_u32(&s->byte_code, 0); /* bytecode length */", "$0 dbuf_put_u64(&s->byte_code, 0);"),
];
