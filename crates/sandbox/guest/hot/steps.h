// Describes a function's bytecode to the host, as steps that name stencils. `abi::StepKind` says what each kind means.

#define MOST_BYTECODE (12 * 1024)
#define MOST_KEYS 64
// The steps of an instruction hold this many operands more than it does itself.
#define EXTRA_PLACES 1

typedef struct {
    uint8_t kind, pops, keeps, takes, result, has_effects;
    const void *stencil;
    uint32_t detail;
    union { const uint8_t *next; uint32_t choice; };
    uint32_t target;
    uint64_t operand;
} Step;
_Static_assert(sizeof(Step) == STEP_BYTES, "as the host reads it");

// The steps that have not been sent. They lie on the stack, which no snapshot holds.
static struct { Step *start, *end, *next; } steps;

static void send_steps(void) {
    exchange(CallSteps, steps.start, (steps.next - steps.start) * sizeof(Step));
    steps.next = steps.start;
}

static void put_step(Step step) {
    if (steps.next == steps.end) send_steps();
    *steps.next++ = step;
}

typedef struct {
    JSFunctionBytecode *function;
    // For each offset in the bytecode: the stack's height, or 0xffff if it is never reached; whether a jump leads there;
    // and for a field of a literal, its number from 1.
    uint16_t *heights;
    bool *is_target;
    uint8_t *field_numbers;
    // For each argument and variable: whether the steps are not all that can assign to it, and how often they do.
    bool is_shared[MOST_SLOTS];
    uint8_t assignments[MOST_SLOTS];
    // The instruction that is being described, and its neighbours.
    uint8_t *previous, *at, *next;
    bool has_just_tested;
    uint32_t lent_slots;
    // The name of the method at each place of the stack, as far as is known.
    JSAtom methods[MOST_PLACES];
    // Whether the interpreter may want the call's own arguments, and the last instruction that reads their list.
    bool keeps_call;
    uint8_t *reads_arguments;
} Outline;

#define STEP(step_kind, ...) put_step((Step){.kind = Step##step_kind, .next = it->next, __VA_ARGS__})
#define APPLY(name, operands, gives, ...) STEP(Apply, .stencil = stencil_##name, .pops = operands, .result = Hold##gives, __VA_ARGS__)
#define EFFECTS .has_effects = true
#define NAME(at) .detail = get_u32(at + 1)

INLINE uint8_t *after(uint8_t *instruction) { return instruction + short_opcode_info(*instruction).size; }

static int popped_by(uint8_t *instruction) {
    JSOpCode code = short_opcode_info(*instruction);
    bool has_count = code.fmt == OP_FMT_npop || code.fmt == OP_FMT_npop_u16;
    return code.n_pop + (has_count ? get_u16(instruction + 1) : code.fmt == OP_FMT_npopx ? *instruction - OP_call0 : 0);
}

static uint8_t *target_of(uint8_t *at) {
    switch (short_opcode_info(*at).fmt) {
    case OP_FMT_label8: return at + 1 + (int8_t)at[1];
    case OP_FMT_label16: return at + 1 + (int16_t)get_u16(at + 1);
    case OP_FMT_label: return at + 1 + (int32_t)get_u32(at + 1);
    default: return NULL;
    }
}

// The long form of an instruction that gets, puts or sets a variable, and the variable's index. Others stay as they are.
static int long_form(const uint8_t *at, int *index) {
    int op = *at, format = short_opcode_info(op).fmt;
    *index = format == OP_FMT_loc8 ? at[1] : format == OP_FMT_loc || format == OP_FMT_arg || format == OP_FMT_var_ref ? get_u16(at + 1) : 0;
    if (op >= OP_get_loc8 && op <= OP_set_loc8) return OP_get_loc + op - OP_get_loc8;
    if (op < OP_get_loc0 || op > OP_set_var_ref3) return op;
    return *index = (op - OP_get_loc0) % 4, OP_get_loc + (op - OP_get_loc0) / 4;
}

// The slot of the frame that the instruction assigns to, or -1.
static int assigned_slot(const Outline *it, const uint8_t *at) {
    int index;
    switch (long_form(at, &index)) {
    case OP_put_arg: case OP_set_arg: return index;
    case OP_put_loc: case OP_set_loc: case OP_put_loc_check: case OP_put_loc_check_init: case OP_set_loc_uninitialized:
    case OP_inc_loc: case OP_dec_loc: case OP_add_loc: return it->function->arg_count + index;
    default: return -1;
    }
}

// The instruction that follows, unless other code can come between.
static uint8_t *following(const Outline *it, uint8_t *at) {
    static uint8_t none = OP_invalid;
    size_t offset = after(at) - it->function->byte_code_buf;
    return offset < it->function->byte_code_len && !it->is_target[offset] ? after(at) : &none;
}

// Passes over the next instruction if it is that one.
static bool absorb(Outline *it, int op) {
    if (*following(it, it->at) != op) return false;
    it->at = it->next, it->next = after(it->next);
    return true;
}

INLINE bool is_lent(const Outline *it, int slot) { return slot < 32 && it->lent_slots >> slot & 1; }

static void get_slot(Outline *it, int slot, bool is_checked) {
    JSVarDef *variable = &it->function->vardefs[slot];
    bool can_change = it->is_shared[slot] && (!variable->is_const || variable->var_kind != JS_VAR_NORMAL || it->assignments[slot] > 2);
    STEP(Get, .detail = slot, .result = can_change && !is_lent(it, slot) ? HoldLent : HoldStable, .stencil = is_checked ? stencil_check : NULL);
}

static void store_slot(Outline *it, int slot, int kind) {
    put_step((Step){.kind = kind, .detail = slot, .result = is_lent(it, slot) ? HoldStable : HoldOwned, .has_effects = it->is_shared[slot]});
}

static void put_slot(Outline *it, int slot) { store_slot(it, slot, StepPut); }

static void get_outer(Outline *it, int index, bool is_checked) {
    if (it->function->closure_var[index].is_const) APPLY(get_outer, 0, Stable, .detail = index);
    else APPLY(get_outer, 0, Lent, .detail = index);
    if (is_checked) APPLY(check, 1, Nothing, .keeps = 1);
}

// `order` has a digit for each value that is pushed: its place among those that are popped.
static void shuffle(Outline *it, int pops, const char *order) {
    uint64_t digits = 0;
    for (int i = strlen(order); i-- > 0;) digits = digits << 8 | (order[i] - '0');
    STEP(Shuffle, .pops = pops, .detail = strlen(order), .operand = digits);
}

static const char *const SHUFFLES[OP_COUNT] = {
    [OP_drop] = "", [OP_nip] = "1", [OP_nip1] = "12", [OP_dup] = "00", [OP_dup1] = "001", [OP_dup2] = "0101",
    [OP_dup3] = "012012", [OP_insert2] = "101", [OP_insert3] = "2012", [OP_insert4] = "30123", [OP_perm3] = "102",
    [OP_perm4] = "2013", [OP_perm5] = "30124", [OP_swap] = "10", [OP_swap2] = "2301", [OP_rot3l] = "120",
    [OP_rot3r] = "201", [OP_rot4l] = "1230", [OP_rot5l] = "12340"};

static const void *const OPERATORS[OP_COUNT] = {
    [OP_add] = stencil_add, [OP_sub] = stencil_sub, [OP_mul] = stencil_mul, [OP_mod] = stencil_mod, [OP_and] = stencil_and,
    [OP_or] = stencil_or, [OP_xor] = stencil_xor, [OP_shl] = stencil_shl, [OP_sar] = stencil_sar, [OP_shr] = stencil_shr,
    [OP_div] = stencil_operate, [OP_pow] = stencil_operate, [OP_inc] = stencil_inc, [OP_dec] = stencil_dec,
    [OP_neg] = stencil_neg, [OP_plus] = stencil_plus, [OP_not] = stencil_not, [OP_get_private_field] = stencil_get_private};

static const void *const COMPARISONS[OP_COUNT] = {
    [OP_lt] = stencil_lt, [OP_lte] = stencil_lte, [OP_gt] = stencil_gt, [OP_gte] = stencil_gte, [OP_eq] = stencil_eq,
    [OP_neq] = stencil_eq, [OP_in] = stencil_in, [OP_instanceof] = stencil_instanceof};

static JSValue *pooled_by(const Outline *it, const uint8_t *at) {
    return it->function->cpool + (short_opcode_info(*at).fmt == OP_FMT_const8 ? at[1] : get_u32(at + 1));
}

// JS_EXCEPTION if the instruction pushes no constant.
static JSValue constant_of(const Outline *it, const uint8_t *at) {
    switch (*at) {
    case OP_push_minus1 ... OP_push_7: return js_int32(*at - OP_push_0);
    case OP_push_i8: return js_int32(get_i8(at + 1));
    case OP_push_i16: return js_int32(get_i16(at + 1));
    case OP_push_i32: return js_int32(get_u32(at + 1));
    case OP_push_const8: case OP_push_const: return *pooled_by(it, at);
    case OP_push_empty_string: return js_empty_string(rt);
    // It stays counted, as the string of a number has no other holder.
    case OP_push_atom_value: return JS_AtomToValue(ctx, get_u32(at + 1));
    case OP_undefined: return JS_UNDEFINED;
    case OP_null: return JS_NULL;
    case OP_push_false: return JS_FALSE;
    case OP_push_true: return JS_TRUE;
    default: return JS_EXCEPTION;
    }
}

// Finds the keys that the literal gets before anything else touches it, and numbers their instructions.
static JSShape *shape_of_literal(Outline *it) {
    uint8_t *code = it->function->byte_code_buf;
    int own = it->heights[it->at - code], count = 0;
    JSObject *prototype = prototype_of(JS_CLASS_OBJECT);
    uint32_t hash = shape_initial_hash(prototype);
    Key keys[MOST_KEYS];
    int fields[MOST_KEYS];
    for (uint8_t *at = it->next; at < code + it->function->byte_code_len && count < MOST_KEYS; at = after(at)) {
        int height = it->heights[at - code];
        if (height == 0xffff || height - popped_by(at) > own) continue;
        JSAtom key = *at == OP_define_field && height == own + 2 ? get_u32(at + 1) : JS_ATOM_NULL;
        for (int i = 0; i < count; i++)
            if (keys[i].atom == key) key = JS_ATOM_NULL;
        if (key == JS_ATOM_NULL || __JS_AtomIsTaggedInt(key)) break;
        keys[count++] = (Key){key, JS_PROP_C_W_E};
        hash = shape_hash(rt, hash, key, JS_PROP_C_W_E);
        fields[count - 1] = at - code;
    }
    JSShape *shape = find_shape(prototype, keys, count, hash);
    for (int i = 0; i < count; i++) it->field_numbers[fields[i]] = i + 1;
    shape = shape ?: make_shape(prototype, keys, count, hash);
    shape->is_kept = true;
    return shape;
}

// `x === undefined`, `typeof x === "string"` and their like take one step. Returns whether it is one of them.
static bool describe_test(Outline *it, int keeps) {
    uint8_t *second = following(it, it->at), *third = *second ? following(it, second) : second;
    bool is_typeof = *it->at == OP_typeof && *second == OP_push_atom_value;
    int sign = is_typeof ? *third : *second;
    bool is_strict = sign == OP_strict_eq || sign == OP_strict_neq, is_loose = sign == OP_eq || sign == OP_neq;
    JSValue constant = is_strict || is_loose ? constant_of(it, it->at) : JS_EXCEPTION;
    Step test = {.kind = StepApply, .pops = 1, .keeps = keeps, .result = HoldFlag};
    if (is_typeof && (is_strict || is_loose)) {
        test.detail = get_u32(second + 1);
        test.stencil = test.detail == JS_ATOM_string ? stencil_is_string : test.detail == JS_ATOM_number ? stencil_is_number : stencil_has_type;
        absorb(it, OP_push_atom_value);
    } else if (is_loose && (JS_IsNull(constant) || JS_IsUndefined(constant))) {
        test.stencil = stencil_is_nullish;
    } else if (is_strict && has_one_form(constant)) {
        test.stencil = stencil_is, test.operand = constant;
    } else {
        sign = OP_invalid;
        switch (*it->at) {
        case OP_is_undefined_or_null: test.stencil = stencil_is_nullish; break;
        case OP_is_null: test.stencil = stencil_is, test.operand = JS_NULL; break;
        case OP_is_undefined: case OP_typeof_is_undefined: test.stencil = stencil_is, test.operand = JS_UNDEFINED; break;
        case OP_typeof_is_function: test.stencil = stencil_has_type, test.detail = JS_ATOM_function; break;
        case OP_lnot: case OP_if_true: case OP_if_false: case OP_if_true8: case OP_if_false8: test.stencil = stencil_truthy; break;
        default: return false;
        }
    }
    if (test.stencil != stencil_truthy || !it->has_just_tested || keeps) put_step(test);
    if (sign) absorb(it, sign);
    if (sign == OP_strict_neq || sign == OP_neq || *it->at == OP_lnot) STEP(Not);
    if (target_of(it->at))
        STEP(Branch, .detail = target_of(it->at) - it->function->byte_code_buf, .operand = *it->at == OP_if_true || *it->at == OP_if_true8);
    return true;
}

static void describe_in_memory(Outline *it, const void *stencil, int detail) {
    size_t next = it->next - it->function->byte_code_buf;
    bool goes_on = stencil != stencil_hand_over && *it->at != OP_throw && *it->at != OP_throw_error;
    STEP(InMemory, .stencil = stencil, .detail = detail, .operand = (uintptr_t)it->at, .keeps = goes_on ? it->heights[next] : 0);
    if (!goes_on) STEP(Unreachable);
}

// The object and the index of its own property, or 0.
static uint64_t place_of(JSValueConst value, JSAtom key) {
    JSObject *object = JS_VALUE_GET_OBJ(value);
    JSShapeProperty *found = find_own_property1(object, key);
    return found ? (uint64_t)(found - get_shape_prop(object->shape)) << 32 | (uintptr_t)object : 0;
}

// A method is probably where it is now in the global before it, or else in the prototype of strings or arrays.
static void describe_method(Outline *it, JSAtom key) {
    JSValue global = it->previous && *it->previous == OP_get_var ? peek_property(JS_VALUE_GET_OBJ(ctx->global_obj), get_u32(it->previous + 1)) : JS_NULL;
    uint64_t of_global = JS_IsObject(global) ? place_of(global, key) : 0;
    if (of_global) return APPLY(get_static_method, 1, Lent, .keeps = 1, NAME(it->at), .operand = of_global, EFFECTS);
    bool is_their_own = key == JS_ATOM_length || __JS_AtomIsTaggedInt(key);
    uint64_t of_strings = is_their_own ? 0 : place_of(ctx->class_proto[JS_CLASS_STRING], key);
    uint64_t of_arrays = is_their_own ? 0 : place_of(ctx->class_proto[JS_CLASS_ARRAY], key);
    STEP(Apply, .stencil = of_strings ? stencil_get_string_method : of_arrays ? stencil_get_array_method : stencil_get_field,
         .pops = 1, .keeps = 1, .result = HoldLent, NAME(it->at), .operand = of_strings ?: of_arrays, EFFECTS);
}

static const void *caller_of(JSAtom method) {
    static const void *const frameless[FRAMELESS_COUNT] = {
        [Imul] = stencil_call_Imul, [CharCodeAt] = stencil_call_CharCodeAt, [Push] = stencil_call_Push, [Min] = stencil_call_Min,
        [Max] = stencil_call_Max, [IsArray] = stencil_call_IsArray, [IsInteger] = stencil_call_IsInteger, [Floor] = stencil_call_Floor};
    for (int kind = Imul; kind < FRAMELESS_COUNT; kind++)
        if (frameless_names[kind] == method) return frameless[kind];
    return stencil_call_method;
}

// Returns whether it leaves a test's outcome on the stack.
static bool describe_instruction(Outline *it) {
    JSFunctionBytecode *function = it->function;
    uint8_t *at = it->at;
    int index, op = long_form(at, &index), slot = function->arg_count + index, pops = popped_by(at);
    int height = it->heights[at - function->byte_code_buf];
    if (op == OP_dup && (target_of(following(it, at)) ? *it->next != OP_goto && *it->next != OP_goto8 && *it->next != OP_goto16 &&
                                                            *it->next != OP_catch && *it->next != OP_gosub
                                                      : *following(it, at) == OP_is_undefined_or_null || *following(it, at) == OP_is_undefined))
        return absorb(it, *it->next), describe_test(it, 1) && !target_of(it->at);
    if (describe_test(it, 0)) return !target_of(it->at);
    if (COMPARISONS[op] || op == OP_strict_eq || op == OP_strict_neq) {
        STEP(Apply, .stencil = COMPARISONS[op] ?: (void *)stencil_strict_eq, .pops = 2, .result = HoldFlag, .has_effects = COMPARISONS[op] != NULL);
        if (op == OP_neq || op == OP_strict_neq) STEP(Not);
        return true;
    }
    JSValue constant = constant_of(it, at);
    if (!JS_IsException(constant)) return STEP(Constant, .operand = constant, .result = JS_VALUE_HAS_REF_COUNT(constant) ? HoldStable : HoldPlain), false;
    if (SHUFFLES[op]) return shuffle(it, pops, SHUFFLES[op]), false;
    if (OPERATORS[op]) return STEP(Apply, .stencil = OPERATORS[op], .pops = pops, .result = HoldOwned, .detail = op, EFFECTS), false;
    switch (op) {
    case OP_nop: break;
    case OP_goto: case OP_goto8: case OP_goto16: STEP(Jump, .detail = target_of(at) - function->byte_code_buf); break;
    case OP_return_undef: STEP(Constant, .operand = JS_UNDEFINED, .result = HoldPlain); // and on
    case OP_return: STEP(Return); break;
    case OP_catch: STEP(Constant, .operand = JS_NewCatchOffset(ctx, target_of(at) - function->byte_code_buf), .result = HoldOwned); break;

    case OP_push_this:
        if (function->is_strict_mode) APPLY(this, 0, Stable);
        else APPLY(sloppy_this, 0, Owned);
        break;
    case OP_get_loc0_loc1: get_slot(it, function->arg_count, false), get_slot(it, function->arg_count + 1, false); break;
    case OP_get_arg: get_slot(it, index, false); break;
    case OP_get_loc: case OP_get_loc_check: get_slot(it, slot, op == OP_get_loc_check); break;
    case OP_put_arg: put_slot(it, index); break;
    case OP_set_arg: put_slot(it, index), get_slot(it, index, false); break;
    case OP_put_loc_check: get_slot(it, slot, true), shuffle(it, 1, ""); // and on
    case OP_put_loc: put_slot(it, slot); break;
    case OP_set_loc: put_slot(it, slot), get_slot(it, slot, false); break;
    case OP_set_loc_uninitialized: STEP(Constant, .operand = JS_UNINITIALIZED, .result = HoldPlain), put_slot(it, slot), STEP(Undeclare, .detail = slot); break;
    case OP_inc_loc: get_slot(it, slot, false), APPLY(inc, 1, Owned, EFFECTS), put_slot(it, slot); break;
    case OP_dec_loc: get_slot(it, slot, false), APPLY(dec, 1, Owned, EFFECTS), put_slot(it, slot); break;
    case OP_add_loc: get_slot(it, slot, false), shuffle(it, 2, "10"), APPLY(add, 2, Owned, EFFECTS), put_slot(it, slot); break;
    case OP_close_loc: APPLY(close_variable, 0, Nothing, .detail = index, .operand = function->vardefs[slot].var_ref_idx); break;
    case OP_get_var_ref: case OP_get_var_ref_check: get_outer(it, index, op == OP_get_var_ref_check); break;
    case OP_put_var_ref_check: get_outer(it, index, true), shuffle(it, 1, ""); // and on
    case OP_put_var_ref: case OP_set_var_ref:
        APPLY(put_outer, 1, Nothing, .takes = 1, .detail = index, EFFECTS);
        if (op == OP_set_var_ref) get_outer(it, index, false);
        break;
    case OP_get_var: case OP_get_var_undef:
        APPLY(get_global, 0, Lent, NAME(at), .operand = place_of(ctx->global_obj, get_u32(at + 1)) ?: (uint32_t)ctx->global_obj, EFFECTS);
        break;

    case OP_get_field: APPLY(get_field, 1, Lent, NAME(at), EFFECTS); break;
    case OP_get_field2: describe_method(it, it->methods[height] = get_u32(at + 1)); break;
    case OP_get_length: APPLY(get_length, 1, Lent, EFFECTS); break;
    case OP_get_array_el: case OP_get_array_el2: APPLY(get_element, 2, Lent, .keeps = op == OP_get_array_el2, EFFECTS); break;
    case OP_put_field: APPLY(put_field, 2, Nothing, .takes = 1, NAME(at), EFFECTS); break;
    case OP_put_array_el: APPLY(put_element, 3, Nothing, .takes = 1, EFFECTS); break;
    case OP_typeof: APPLY(typeof, 1, Stable); break;

    // These allocate, and the collector may then free what is only lent.
    case OP_object: APPLY(object, 0, Owned, .detail = (uintptr_t)shape_of_literal(it), EFFECTS); break;
    case OP_array_from: APPLY(array, pops, Owned, .takes = pops, .detail = pops, EFFECTS); break;
    case OP_fclosure: case OP_fclosure8: APPLY(closure, 0, Owned, .operand = *pooled_by(it, at), EFFECTS); break;
    case OP_regexp: APPLY(pattern, 2, Owned, .takes = 2, EFFECTS); break;
    case OP_set_name: APPLY(set_name, 1, Nothing, .keeps = 1, EFFECTS); break;
    case OP_define_field:
        if ((index = it->field_numbers[at - function->byte_code_buf])) APPLY(fill_field, 2, Nothing, .keeps = 1, .takes = 1, .detail = index - 1);
        else APPLY(add_field, 2, Nothing, .keeps = 1, .takes = 1, EFFECTS);
        break;

    case OP_call: case OP_tail_call: case OP_call0 ... OP_call3: STEP(Call, .stencil = stencil_call, .pops = pops, .detail = pops - 1); goto called;
    case OP_call_method: case OP_tail_call_method: 
        STEP(Call, .stencil = caller_of(it->methods[height - pops + 1]), .pops = pops, .detail = pops - 2);
        goto called;
    case OP_call_constructor: STEP(Call, .stencil = stencil_construct, .pops = pops, .detail = pops - 2);
    called:
        if (op == OP_tail_call || op == OP_tail_call_method) STEP(Return);
        break;

    case OP_post_inc: case OP_post_dec: {
        // As a statement, `i++` drops the old value.
        uint8_t *put = following(it, at);
        int kind = long_form(put, &index);
        if ((kind == OP_put_loc_check || kind == OP_put_loc || kind == OP_put_var_ref_check || kind == OP_put_var_ref) && *following(it, put) == OP_drop)
            STEP(Apply, .stencil = op == OP_post_inc ? stencil_inc : stencil_dec, .pops = 1, .result = HoldOwned, EFFECTS),
            STEP(Constant, .operand = JS_UNDEFINED, .result = HoldPlain), shuffle(it, 2, "10");
        else describe_in_memory(it, stencil_post_step, op == OP_post_inc ? 1 : -1);
        break;
    }
    case OP_for_of_next: describe_in_memory(it, stencil_for_of_next, at[1]); break;
    case OP_for_of_start: describe_in_memory(it, stencil_for_of_start, 0); break;
    case OP_iterator_close: describe_in_memory(it, stencil_iterator_close, 0); break;
    case OP_to_object: describe_in_memory(it, stencil_to_object, 0); break;
    case OP_check_ctor: describe_in_memory(it, stencil_check_ctor, 0); break;
    // These jump, or use variables, in ways that the steps cannot.
    case OP_using_dispose: case OP_gosub: case OP_ret: case OP_with_get_var ... OP_with_get_ref_undef: describe_in_memory(it, stencil_hand_over, 0); break;
    default: describe_in_memory(it, stencil_interpret, 0);
    }
    return false;
}

// Finds the jumps' targets, and the slots that need not count their values.
static void survey(Outline *it) {
    JSFunctionBytecode *function = it->function;
    uint8_t *code = function->byte_code_buf;
    int slots = function->arg_count + function->var_count, slot_of_this = -1;
    for (int slot = 0; slot < slots; slot++) it->is_shared[slot] = function->vardefs[slot].is_captured;
    for (uint8_t *at = code; at < code + function->byte_code_len; at = after(at)) {
        int slot = assigned_slot(it, at);
        if (target_of(at)) it->is_target[target_of(at) - code] = true;
        if (slot >= 0 && it->assignments[slot] < UINT8_MAX) it->assignments[slot]++;
        if (*at == OP_put_loc_check_init) it->is_shared[slot] = true, it->assignments[slot] = UINT8_MAX;
        if (*at == OP_push_this && function->is_strict_mode) slot_of_this = assigned_slot(it, after(at));
        if (*at == OP_special_object && at[1] == OP_SPECIAL_OBJECT_MAPPED_ARGUMENTS) memset(it->is_shared, true, function->arg_count);
        if (*at == OP_rest || *at == OP_init_ctor ||
            (*at == OP_special_object && (at[1] == OP_SPECIAL_OBJECT_ARGUMENTS || at[1] == OP_SPECIAL_OBJECT_MAPPED_ARGUMENTS)))
            it->reads_arguments = at;
        it->keeps_call |= *at == OP_special_object || *at == OP_rest || *at == OP_init_ctor || *at == OP_check_ctor;
    }
    for (int slot = 0; slot < min_int(slots, 32); slot++)
        if (slot < function->arg_count ? !it->is_shared[slot] && it->assignments[slot] == 0 : slot == slot_of_this && it->assignments[slot] == 1)
            it->lent_slots |= 1u << slot;
}

static void take_arguments(Outline *it) {
    for (int slot = 0; slot < it->function->arg_count; slot++)
        if (it->is_shared[slot] || it->assignments[slot]) APPLY(take_argument, 0, Nothing, .detail = slot, .operand = it->function->arg_count);
}

static void describe_ends(Outline *it) {
    JSFunctionBytecode *function = it->function;
    int slots = function->arg_count + function->var_count, references = function->var_ref_count;
    int places = function->stack_size + EXTRA_PLACES;
    Layout layout = {.operand = 0};
    layout.lent_slots = it->lent_slots, layout.arguments = function->arg_count;
    layout.references = references, layout.is_strict = function->is_strict_mode;
    uint32_t end_of_slots = offsetof(Frame, slots) + (slots + places) * sizeof(JSValue);
    STEP(Function, .detail = end_of_slots + references * sizeof(JSVarRef *), .operand = (uint64_t)slots << 32 | offsetof(Frame, slots),
         .keeps = places, .target = (uintptr_t)function);
    if (references) APPLY(close_variables, 0, Nothing);
    for (int slot = 0; slot < slots; slot++)
        if (!is_lent(it, slot)) STEP(Release, .detail = slot);
    APPLY(end_loan, 0, Nothing), APPLY(pop_frame, 0, Nothing);
    STEP(Body);
    APPLY(enter, 0, Nothing, .operand = layout.operand, .detail = frame_cost(function));
    if (references) APPLY(allow_closures, 0, Nothing, .detail = slots + places);
    for (int i = 0; i < references; i++) APPLY(clear_word, 0, Nothing, .detail = end_of_slots + i * sizeof(JSVarRef *));
    if (it->keeps_call) APPLY(keep_call, 0, Nothing);
    for (int slot = 0; slot < slots; slot++) {
        if (slot < function->arg_count) APPLY(argument, 0, Stable, .detail = slot);
        else STEP(Constant, .operand = JS_UNDEFINED, .result = HoldPlain);
        store_slot(it, slot, StepInit);
    }
    if (!it->reads_arguments) take_arguments(it);
}

static bool can_compile(const JSFunctionBytecode *function) {
    int slots = function->arg_count + function->var_count;
    return function->func_kind == JS_FUNC_NORMAL && function->stack_size + EXTRA_PLACES <= MOST_PLACES && function->byte_code_len <= MOST_BYTECODE &&
        slots <= MOST_SLOTS && function->var_ref_count <= MOST_SLOTS && (function->vardefs != NULL) == (slots > 0);
}

static void describe_function(JSFunctionBytecode *function) {
    int length = function->byte_code_len, most;
    uint16_t heights[length];
    bool is_target[length + 1];
    uint8_t field_numbers[length], *code = function->byte_code_buf;
    memset(is_target, 0, length + 1), memset(field_numbers, 0, length);
    wanted_heights = heights;
    if (compute_stack_size(ctx, &(JSFunctionDef){.byte_code = {.buf = code, .size = length}}, &most)) checked(JS_EXCEPTION);
    wanted_heights = NULL;
    Outline outline = {function, heights, is_target, field_numbers}, *it = &outline;
    survey(it), describe_ends(it);
    for (it->at = code; it->at < code + length; it->previous = it->at, it->at = it->next) {
        it->next = after(it->at);
        if (heights[it->at - code] == 0xffff) continue;
        if (is_target[it->at - code]) STEP(Label, .detail = it->at - code), it->has_just_tested = false;
        it->has_just_tested = describe_instruction(it);
        if (it->at == it->reads_arguments) take_arguments(it);
    }
}
