// What the stencils call in their less common cases. Each gets the address after its instruction, for the stack of an
// error, and finds its name or its operator there. Operands are only lent, perhaps by a variable that other code can
// assign to, so they are counted before any such code can run.

#define OPERATION static no_inline

INLINE void reach(uint8_t *next) { rt->current_stack_frame->cur_pc = next; }

OPERATION JSValue lend_found(JSValue target, JSAtom key, uint8_t *next) {
    reach(next);
    JSValue value = JS_GetProperty(ctx, js_dup(target), key);
    release(target);
    return lend(value);
}

INLINE JSValue lend_property(JSValue target, JSAtom key, uint8_t *next) {
    JSObject *object = JS_VALUE_GET_OBJ(target);
    if (!JS_IsObject(target)) {
        if (!JS_IsString(target) || key == JS_ATOM_length || __JS_AtomIsTaggedInt(key)) return lend_found(target, key, next);
        JSProperty *place;
        JSShapeProperty *found = find_own_property(&place, prototype_of(JS_CLASS_STRING), key);
        return found && is_plain(found) ? place->u.value : lend_found(target, key, next);
    }
    JSValue value = peek_property(object, key);
    return JS_IsUninitialized(value) ? lend_found(target, key, next) : value;
}

OPERATION JSValue lend_field(JSValue target, uint8_t *next) { return lend_property(target, get_u32(next - 4), next); }

OPERATION JSValue lend_length(JSValue target, uint8_t *next) { return lend_property(target, JS_ATOM_length, next); }

OPERATION JSValue lend_any_element(JSValue target, JSValue key, uint8_t *next) {
    reach(next);
    JSValue value = JS_GetPropertyValue(ctx, js_dup(target), js_dup(key));
    release(target);
    return lend(value);
}

OPERATION JSValue lend_element(JSValue target, JSValue key, uint8_t *next) {
    if (JS_VALUE_GET_TAG(target) == JS_TAG_STRING && key < JS_VALUE_GET_STRING(target)->len) {
        int unit = string_get(JS_VALUE_GET_STRING(target), key);
        if (unit < countof(characters)) return characters[unit];
    }
    JSAtom atom = JS_IsObject(target) ? peek_atom(key) : JS_ATOM_NULL;
    JSValue value = atom ? peek_property(JS_VALUE_GET_OBJ(target), atom) : JS_UNINITIALIZED;
    return JS_IsUninitialized(value) ? lend_any_element(target, key, next) : value;
}

OPERATION JSValue lend_global(uint8_t *next) {
    reach(next);
    return lend(JS_GetGlobalVar(ctx, get_u32(next - 4), next[-5] == OP_get_var));
}

// Assigns, if that only adds a property to an ordinary object.
INLINE bool add_plainly(JSObject *object, JSAtom key, JSValue value) {
    if (!object->extensible) return false;
    for (JSObject *owner = object; owner; owner = owner->shape->proto)
        if (owner->is_exotic || find_own_property1(owner, key)) return false;
    return add_property(ctx, object, key, JS_PROP_C_W_E)->u.value = value, true;
}

// These take the value over, and are negative if they have thrown.
OPERATION int put_field(JSValue target, JSValue value, uint8_t *next) {
    if (JS_IsObject(target) && add_plainly(JS_VALUE_GET_OBJ(target), get_u32(next - 4), value)) return 0;
    reach(next);
    int outcome = JS_SetPropertyInternal2(ctx, target, get_u32(next - 4), value, js_dup(target), JS_PROP_THROW_STRICT);
    return release(target), outcome;
}

OPERATION int put_element(JSValue target, JSValue key, JSValue value, uint8_t *next) {
    if (can_push(target) && key == js_int32(JS_VALUE_GET_OBJ(target)->u.array.count)) return append(JS_VALUE_GET_OBJ(target), value), 0;
    reach(next);
    JSAtom atom = JS_IsObject(target) ? peek_atom(key) : JS_ATOM_NULL;
    if (atom && add_plainly(JS_VALUE_GET_OBJ(target), atom, value)) return 0;
    int outcome = JS_SetPropertyValue(ctx, js_dup(target), js_dup(key), value, JS_PROP_THROW_STRICT);
    return release(target), outcome;
}

OPERATION int add_field(JSValue target, JSValue value, uint8_t *next) {
    reach(next);
    return define_field(ctx, target, get_u32(next - 4), value, JS_PROP_C_W_E | JS_PROP_THROW);
}

OPERATION JSValue get_private(JSValue target, JSValue name, uint8_t *next) { return reach(next), JS_GetPrivateField(ctx, target, name); }

INLINE bool is_number(JSValueConst value, double *number) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_INT) return *number = JS_VALUE_GET_INT(value), true;
    return *number = JS_VALUE_GET_FLOAT64(value), JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(value));
}

// The engine's functions for operators free their operands, and put the result in the first one's place.
OPERATION JSValue operate_slowly(JSValue left, JSValue right, int operator, uint8_t *next) {
    JSValue operands[] = {js_dup(left), js_dup(right)}, *top = operands + 2;
    reach(next);
    int failed;
    switch (operator) {
    case OP_add: failed = js_add_slow(ctx, top); break;
    case OP_shr: failed = js_shr_slow(ctx, top); break;
    case OP_shl: case OP_sar: case OP_and: case OP_or: case OP_xor: failed = js_binary_logic_slow(ctx, top, operator); break;
    case OP_lt: case OP_lte: case OP_gt: case OP_gte: failed = js_relational_slow(ctx, top, operator); break;
    case OP_eq: case OP_neq: failed = js_eq_slow(ctx, top, operator == OP_neq); break;
    case OP_inc: case OP_dec: case OP_neg: case OP_plus: failed = js_unary_arith_slow(ctx, top - 1, operator); break;
    case OP_not: failed = js_not_slow(ctx, top - 1); break;
    // These two keep their operands if they throw.
    case OP_in: case OP_instanceof:
        if ((failed = (operator == OP_in ? js_operator_in : js_operator_instanceof)(ctx, top))) release(left), release(right);
        break;
    default: failed = js_binary_arith_slow(ctx, top, operator);
    }
    return failed ? JS_EXCEPTION : operands[0];
}

OPERATION JSValue operate(JSValue left, JSValue right, int operator, uint8_t *next) {
    double a, b;
    uint32_t c, d;
    if (!is_number(left, &a) || !is_number(right, &b)) {
        if (operator != OP_add || !JS_IsString(left) || !JS_IsString(right)) return operate_slowly(left, right, operator, next);
        JSString *first = JS_VALUE_GET_STRING(left), *second = JS_VALUE_GET_STRING(right);
        if (is_narrow(left) && is_narrow(right) && first->len - 1u < JS_STRING_ROPE_SHORT_LEN && second->len - 1u < JS_STRING_ROPE_SHORT_LEN)
            return join_short(first, second);
        return reach(next), JS_ConcatString(ctx, js_dup(left), js_dup(right));
    }
    switch (operator) {
    case OP_add: return js_float64(a + b);
    case OP_sub: return js_float64(a - b);
    case OP_mul: return js_float64(a * b);
    case OP_div: return js_number(a / b);
    case OP_lt: return js_bool(a < b);
    case OP_lte: return js_bool(a <= b);
    case OP_gt: return js_bool(a > b);
    case OP_gte: return js_bool(a >= b);
    }
    if (low_bits(left, &c) && low_bits(right, &d)) {
        if (operator == OP_shr) return js_uint32(c >> (d & 31));
        if (operator == OP_or) return js_int32(c | d);
        if (operator == OP_and) return js_int32(c & d);
        if (operator == OP_xor) return js_int32(c ^ d);
    }
    return operate_slowly(left, right, operator, next);
}

OPERATION JSValue has_key(JSValue key, JSValue target, uint8_t *next) {
    JSAtom atom = JS_IsObject(target) ? peek_atom(key) : JS_ATOM_NULL;
    if (atom) {
        JSValue value = peek_property(JS_VALUE_GET_OBJ(target), atom);
        if (!JS_IsUninitialized(value) && !JS_IsUndefined(value)) return JS_TRUE;
    }
    return operate_slowly(key, target, OP_in, next);
}

OPERATION JSValue is_instance(JSValue value, JSValue class, uint8_t *next) {
    JSValue outcome = peek_instance(value, class);
    return JS_IsUninitialized(outcome) ? operate_slowly(value, class, OP_instanceof, next) : outcome;
}

OPERATION bool are_identical(JSValue left, JSValue right) {
    if (JS_VALUE_GET_TAG(left) != JS_TAG_STRING || JS_VALUE_GET_TAG(right) != JS_TAG_STRING) return js_strict_eq(ctx, left, right);
    JSString *a = JS_VALUE_GET_STRING(left), *b = JS_VALUE_GET_STRING(right);
    if (a->len != b->len) return false;
    return a->len == 0 || (string_get(a, 0) == string_get(b, 0) && (a->len == 1 || js_string_eq(a, b)));
}

OPERATION bool is_truthy(JSValue value) { return JS_ToBool(ctx, value); }

OPERATION JSAtom type_of(JSValue value) { return js_operator_typeof(ctx, value); }

OPERATION JSValue sloppy_this(JSValue this) {
    return JS_IsNull(this) || JS_IsUndefined(this) ? js_dup(ctx->global_obj) : JS_ToObject(ctx, this);
}

OPERATION JSValue make_literal(JSShape *shape) {
    JSObject *object = make_object(shape, JS_CLASS_OBJECT, shape->prop_size);
    for (int i = 0; i < shape->prop_count; i++) object->prop[i].u.value = JS_UNDEFINED;
    return as_value(object);
}

OPERATION JSValue make_array(int count, JSValue *values) { return JS_NewArrayFrom(ctx, count, values); }

OPERATION JSValue make_closure(JSValue code) {
    JSStackFrame *frame = rt->current_stack_frame;
    return js_closure(ctx, js_dup(code), JS_VALUE_GET_OBJ(frame->cur_func)->u.func.var_refs, frame);
}

OPERATION JSValue construct(JSValue function, JSValue new_target, int count, JSValue *arguments, uint64_t spare) {
    end_loan();
    if (!spare) return JS_CallConstructorInternal(ctx, function, new_target, count, arguments, JS_CALL_FLAG_COPY_ARGV);
    count_others(count, arguments, spare);
    JSValue result = JS_CallConstructorInternal(ctx, function, new_target, count, arguments, 0);
    return release_others(count, arguments, spare), result;
}

// The end of `for (… of array)`. Nothing else has that iterator.
OPERATION bool ends_array(JSValue *top, int depth) {
    JSValue *iteration = top - 3 - depth;
    JSArrayIteratorData *state = array_iteration(iteration);
    if (!state || JS_REF_COUNT(JS_VALUE_GET_OBJ(iteration[0])) > 1 || JS_VALUE_GET_OBJ(state->obj)->prop[0].u.value > js_int32(state->idx)) return false;
    set_value(ctx, iteration, JS_UNDEFINED);
    return top[0] = JS_UNDEFINED, top[1] = JS_TRUE, true;
}

OPERATION JSValue make_pattern(JSValue source, JSValue code) { return js_regexp_constructor_internal(ctx, JS_UNDEFINED, source, code); }

OPERATION int give_name(JSValue function, uint8_t *next) { return reach(next), JS_DefineObjectName(ctx, function, get_u32(next - 4), JS_PROP_CONFIGURABLE); }

OPERATION void close_variable(int index) { close_lexical_var(ctx, function_of(running_frame()), rt->current_stack_frame, index); }

OPERATION void close_variables(void) { close_var_refs(rt, rt->current_stack_frame); }

OPERATION void throw_uninitialized(uint8_t *next) {
    reach(next);
    bool is_outer = next[-3] == OP_get_var_ref_check || next[-3] == OP_put_var_ref_check;
    JS_ThrowReferenceErrorUninitialized2(ctx, function_of(running_frame()), get_u16(next - 2), is_outer);
}

OPERATION JSValue throw_overflow(void) { return JS_ThrowStackOverflow(ctx); }

OPERATION void return_loan(void) { end_loan(); }

OPERATION void free_unused(JSValue value) { free_held(value, 0); }
