//! The changes to the engine's source that let compiled code stand beside its interpreter. See `guest/hot/frames.h`.

/// The functions through which the engine can recurse by itself, or that stand for a large frame, and what each level
/// is charged. The real stack has room for twice as much, and the machine's for seven times. See `guest/hot/depth.h`.
pub const NESTING: &[(&str, u32)] = &[
    ("JS_ToPrimitiveFree", 256),
    ("js_iterator_helper_next", 192),
    ("JS_IsInstanceOf", 192),
    ("json_parse_value", 64),
    ("internalize_json_property", 64),
    ("js_json_to_str", 64),
    ("JS_FlattenIntoArray", 64),
    ("js_parse_statement_or_decl", 192),
    ("js_parse_function_decl2", 192),
    ("js_parse_assign_expr2", 128),
    ("js_parse_unary", 128),
    ("js_parse_postfix_expr", 128),
    ("js_proxy_getPrototypeOf", 128),
    ("js_proxy_setPrototypeOf", 128),
    ("js_proxy_isExtensible", 128),
    ("js_proxy_preventExtensions", 128),
    ("js_proxy_has", 128),
    ("js_proxy_get", 128),
    ("js_proxy_set", 192),
    ("js_proxy_get_own_property", 192),
    ("js_proxy_define_own_property", 192),
    ("js_proxy_delete_property", 128),
    ("js_proxy_get_own_property_names", 448),
    ("js_proxy_call_constructor", 320),
    ("js_proxy_call", 320),
    ("js_proxy_isArray", 64),
];
pub const NESTING_IN_PATTERNS: &[(&str, u32)] =
    &[("re_parse_disjunction", 192), ("re_parse_nested_class", 192)];

pub const ENGINE: &[(&str, &str)] = &[
    (
        "typedef struct JSFunctionBytecode {\n    JSGCObjectHeader header; /* must come first */",
        "typedef JSValue Compiled(JSValueConst, JSValueConst, JSValueConst, int, JSValueConst *, uint64_t);
        $0 Compiled *compiled; uint16_t heat_entry;",
    ),
    ("} JSStackFrame;", "uint32_t depth; $0"),
    // The interpreter is made twice, once for whole calls and once for single instructions.
    (
        "= 0. */\nstatic JSValue JS_CallInternal(JSContext *caller_ctx,",
        "= 0. */
        enum { FRAME_IS_GIVEN = 1 << 3, STARTS_BY_THROWING = 1 << 4 };
        typedef struct { JSStackFrame engine; uint32_t lent_slots; int count; JSValue *arguments; JSValue this, new_target, slots[]; } Frame;
        static inline void add_heat(JSFunctionBytecode *);
        static inline __attribute__((always_inline)) JSValue interpreter(const bool is_single, JSContext *caller_ctx,",
    ),
    ("bool starts_by_throwing = false;", "$0 bool has_stepped = false;"),
    (
        "        if (flags & JS_CALL_FLAG_GENERATOR) {",
        "if (flags & FRAME_IS_GIVEN) {
            Frame *given = JS_VALUE_GET_PTR(func_obj);
            sf = &given->engine;
            func_obj = sf->cur_func, this_obj = given->this, new_target = given->new_target;
            argc = given->count, argv = given->arguments;
            p = JS_VALUE_GET_OBJ(func_obj), b = p->u.func.function_bytecode, ctx = caller_ctx, var_refs = p->u.func.var_refs;
            local_buf = arg_buf = sf->arg_buf, var_buf = sf->var_buf, stack_buf = var_buf + b->var_count;
            sp = sf->cur_sp, pc = sf->cur_pc;
            starts_by_throwing = flags & STARTS_BY_THROWING;
            goto restart;
        } else $0",
    ),
    ("if (unlikely(*(volatile bool *)&starts_by_throwing))", "if (!is_single && unlikely(*(volatile bool *)&starts_by_throwing))"),
    (
        "        JSValue *call_argv;\n",
        "$0 if (is_single && has_stepped) return JS_UNINITIALIZED;
        if (is_single) has_stepped = true;\n",
    ),
    ("for (int n = 0; n < 2; n++) {", "for (int n = 0; n < 2 && !is_single; n++) {"),
    (" exception:\n    if (needs_backtrace(", " exception: if (is_single) return sf->cur_pc = pc, sf->cur_sp = sp, JS_EXCEPTION; if (needs_backtrace("),
    (
        "static int JS_DefineGlobalVar(JSContext *ctx, JSAtom prop, int def_flags)\n{",
        "static bool has_lexical_globals;\n$0 has_lexical_globals |= (def_flags & DEFINE_GLOBAL_LEX_VAR) != 0;",
    ),
    // Compiled code lends a rope without counting it, so a count of one does not mean that nobody will read it again.
    ("if (JS_REF_COUNT(r) > 1) {", "if (!JS_IsException(ret)) {"),
    // Heat.
    ("pc = b->byte_code_buf;\n    /* sf->cur_pc must", "add_heat(b); $0"),
    ("CASE(OP_goto):", "$0 if ((int32_t)get_u32(pc) < 0) add_heat(b);"),
    ("CASE(OP_goto16):", "$0 if ((int16_t)get_u16(pc) < 0) add_heat(b);"),
    ("CASE(OP_goto8):", "$0 if ((int8_t)*pc < 0) add_heat(b);"),
    ("CASE(OP_if_true):", "$0 if ((int32_t)get_u32(pc) < 0) add_heat(b);"),
    ("CASE(OP_if_false):", "$0 if ((int32_t)get_u32(pc) < 0) add_heat(b);"),
    ("CASE(OP_if_true8):", "$0 if ((int8_t)*pc < 0) add_heat(b);"),
    ("CASE(OP_if_false8):", "$0 if ((int8_t)*pc < 0) add_heat(b);"),
    ("if (*pc == OP_if_false8) {", "if (*pc == OP_if_false8 && (int8_t)pc[1] >= 0) {"),
    ("CASE(OP_for_of_next):", "$0 add_heat(b);"),
    ("CASE(OP_for_in_next):", "$0 add_heat(b);"),
    // Depth.
    ("static inline bool js_check_stack_overflow(", "#include \"hot/depth.h\"\n$0"),
    ("return unlikely(sp < rt->stack_limit);", "return unlikely(sp < rt->stack_limit || nests_too_deep());"),
    ("arg_count = bf->argc + argc;", "$0 NEST(320 + sizeof(JSValue) * arg_count);"),
    ("p->u.cfunc.cproto == JS_CFUNC_iterator_next) {", "$0 NEST(128);"),
    (
        "if (js_check_stack_overflow(ctx->rt, 0))\n        return JS_ThrowStackOverflow(ctx);\n\n    /* the tag does not",
        "if (is_too_deep(depth_after(ctx->rt->current_stack_frame, GENERATOR_COST))) return JS_ThrowStackOverflow(ctx); $0",
    ),
    (
        "if (js_check_stack_overflow(rt, alloca_size))\n        return JS_ThrowStackOverflow(caller_ctx);",
        "if (is_too_deep(sf->depth = depth_after(rt->current_stack_frame, frame_cost(b)))) return JS_ThrowStackOverflow(caller_ctx); $0",
    ),
    ("sf->cur_sp = NULL; /* cur_sp is NULL", "sf->depth = depth_after(rt->current_stack_frame, GENERATOR_COST); $0"),
    ("ctx = p->u.cfunc.realm; /* change the current realm */", "sf->depth = depth_after(prev_sf, BUILT_IN_COST); $0"),
    (
        "sf->arg_count = argc;\n    ret = s->func(ctx, this_val, argc, arg_buf, s->magic, vc(s->data));",
        "sf->depth = depth_after(prev_sf, BUILT_IN_COST); $0",
    ),
    // `guest/hot/steps.h` wants the stack's height at each instruction.
    ("static __exception int compute_stack_size(", "static uint16_t *wanted_heights;\n$0"),
    (
        "js_free(ctx, s->stack_level_tab);\n    *pstack_size = s->stack_len_max;",
        "if (wanted_heights) memcpy(wanted_heights, s->stack_level_tab, s->bc_len * sizeof *wanted_heights); $0",
    ),
];
