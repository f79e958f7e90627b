// The pieces that compiled functions are made of. The host copies a stencil's WebAssembly to each place that uses it.
// Its parameters are the instruction's operands, which it only borrows unless its step says otherwise.

// The host replaces the calls of these. `abi::Hole` says with what.
#define HOLE(name) __attribute__((import_module("hole"), import_name(#name)))
HOLE(Frame) Frame *frame(void);
HOLE(Top) JSValue *top(void);
HOLE(Operand) uint64_t operand(void);
HOLE(Detail) uint32_t detail(void);
HOLE(Next) uint8_t *next(void);
HOLE(Callee) JSValue callee(void);
HOLE(This) JSValue receiver(void);
HOLE(NewTarget) JSValue new_target(void);
HOLE(ArgumentCount) int argument_count(void);
HOLE(Arguments) JSValue *argument_list(void);
HOLE(Spare) uint64_t spare_arguments(void);
HOLE(Fail) _Noreturn void fail(void);
HOLE(Leave) _Noreturn void leave(JSValue);

#define STENCIL(result, name) __attribute__((export_name("stencil " #name))) result stencil_##name
// The code that follows is laid out of the way.
#define RARELY __asm__ volatile("nop");

INLINE JSValue unless_thrown(JSValue value) {
    if (JS_IsException(value)) fail();
    return value;
}

INLINE bool are_ints(JSValue left, JSValue right) { return JS_VALUE_GET_TAG(left | right) == JS_TAG_INT; }

INLINE void drop(JSValue value) {
    if (!JS_VALUE_HAS_REF_COUNT(value)) return;
    if (--JS_REF_COUNT(JS_VALUE_GET_PTR(value)) <= 0) free_unused(value);
}

INLINE void replace(JSValue *place, JSValue value) {
    JSValue old = *place;
    *place = value;
    drop(old);
}

// The host itself uses these.
STENCIL(JSValue, like_a_function)(JSValue function, JSValue this, JSValue new_target, int count, JSValue *arguments, uint64_t spare) { return this; }
STENCIL(void, count)(JSValue value) { js_dup(value); }
STENCIL(void, drop)(JSValue value) { drop(value); }
STENCIL(JSValue, unwind)(uint64_t owned) { return unwind(owned); }
STENCIL(JSValue, decline)(void) { return call_interpreted(callee(), receiver(), new_target(), argument_count(), argument_list(), spare_arguments()); }
STENCIL(void, end_loan)(void) { if (lent) { RARELY return_loan(); } }

// Entering and leaving.

typedef union {
    struct { uint32_t lent_slots, arguments : 12, references : 12, is_strict : 1; };
    uint64_t operand;
} Layout;
_Static_assert(MOST_SLOTS < 1 << 12, "a layout has room for its counts");

STENCIL(void, enter)(void) {
    Layout layout = {.operand = operand()};
    Frame *own = frame();
    JSStackFrame *caller = rt->current_stack_frame;
    uint32_t depth = depth_after(caller, detail());
    if (is_too_deep(depth) || (uintptr_t)own < rt->stack_limit) { RARELY leave(throw_overflow()); }
    poison(own, offsetof(Frame, slots) + detail() - FRAME_COST);
    own->engine.prev_frame = caller, own->engine.cur_func = callee(), own->engine.depth = depth, own->engine.cur_pc = NULL;
    own->engine.arg_buf = own->slots, own->engine.var_buf = own->slots + layout.arguments;
    own->engine.var_ref_count = layout.references, own->engine.is_strict_mode = layout.is_strict;
    own->engine.is_constructor = !JS_IsUndefined(new_target());
    own->lent_slots = layout.lent_slots;
    rt->current_stack_frame = &own->engine;
}

STENCIL(void, allow_closures)(void) {
    Frame *own = frame();
    own->engine.var_refs = (JSVarRef **)(own->slots + detail()), own->engine.cur_gc_obj = NULL;
}

STENCIL(void, clear_word)(void) { *(uint32_t *)((char *)frame() + detail()) = 0; }

STENCIL(void, keep_call)(void) {
    Frame *own = frame();
    own->this = receiver(), own->new_target = new_target(), own->count = argument_count(), own->arguments = argument_list();
}

STENCIL(JSValue, argument)(void) {
    uint32_t index = detail();
    return index < argument_count() ? argument_list()[index] : JS_UNDEFINED;
}

// Leaves an argument to its slot, which has a count of its own. The operand is the number of parameters. The
// interpreter copies the arguments if there are fewer, and frees none.
STENCIL(void, take_argument)(void) {
    if (argument_count() >= (int)operand() && is_spare(spare_arguments(), detail())) replace(argument_list() + detail(), JS_UNDEFINED);
}

STENCIL(void, close_variables)(void) { close_variables(); }
STENCIL(void, pop_frame)(void) { rt->current_stack_frame = frame()->engine.prev_frame; }

// These get the whole stack in memory. The operand is the instruction's address.

INLINE void interpret_here(void) {
    JSValue result = interpret_one((uint8_t *)(uintptr_t)operand(), top());
    if (!JS_IsUninitialized(result)) leave(result);
}

STENCIL(void, interpret)(void) { interpret_here(); }
STENCIL(void, hand_over)(void) { leave(hand_over((uint8_t *)(uintptr_t)operand(), top())); }

STENCIL(void, for_of_next)(void) {
    JSValue *stack = top(), value = next_in_array(stack - 3 - detail());
    if (!JS_IsUninitialized(value)) stack[0] = value, stack[1] = JS_FALSE;
    else if (!ends_array(stack, detail())) interpret_here();
}

STENCIL(void, for_of_start)(void) {
    JSValue *stack = top();
    if (start_on_array(stack)) stack[1] = JS_NewCatchOffset(ctx, 0);
    else interpret_here();
}

// An iteration that has ended has no iterator any more.
STENCIL(void, iterator_close)(void) {
    JSValue *stack = top();
    if (JS_IsUndefined(stack[-3])) drop(stack[-2]);
    else interpret_here();
}

STENCIL(void, post_step)(void) {
    JSValue *stack = top();
    if (stack[-1] < js_int32(INT_MAX)) stack[0] = js_int32(JS_VALUE_GET_INT(stack[-1]) + detail());
    else { RARELY interpret_here(); }
}

STENCIL(void, to_object)(void) {
    if (!JS_IsObject(top()[-1])) { RARELY interpret_here(); }
}

STENCIL(void, check_ctor)(void) {
    if (JS_IsUndefined(new_target())) { RARELY interpret_here(); }
}

// Variables.

STENCIL(JSValue, this)(void) { return receiver(); }
STENCIL(JSValue, sloppy_this)(void) { return JS_IsObject(receiver()) ? js_dup(receiver()) : sloppy_this(receiver()); }

STENCIL(void, check)(JSValue value) {
    if (JS_IsUninitialized(value)) { RARELY throw_uninitialized(next()), fail(); }
}

INLINE JSValue *outer_variable(void) { return JS_VALUE_GET_OBJ(callee())->u.func.var_refs[detail()]->pvalue; }

STENCIL(JSValue, get_outer)(void) { return *outer_variable(); }
STENCIL(void, put_outer)(JSValue value) { replace(outer_variable(), value); }
STENCIL(void, close_variable)(void) { if (frame()->engine.var_refs[(uint32_t)operand()]) close_variable(detail()); }

// Properties.

// The object's own property, if it is the first in its chain and has these flags among `mask`.
INLINE JSProperty *probe(JSObject *object, JSAtom key, int mask, int flags) {
    JSShape *shape = object->shape;
    uint32_t last = shape->prop_hash_mask, number = shape->hash_table[last & ~hash_atom(key, -1, 0)];
    if (number == 0) return NULL;
    JSShapeProperty *found = (JSShapeProperty *)(shape->hash_table + last + 1) + number - 1;
    if (found->atom != key || (found->flags & mask) != flags) return NULL;
    JSProperty *place = object->prop + number - 1;
    __builtin_assume(place != NULL);
    return place;
}

STENCIL(JSValue, get_field)(JSValue target) {
    JSProperty *place = JS_IsObject(target) ? probe(JS_VALUE_GET_OBJ(target), detail(), JS_PROP_TMASK, 0) : NULL;
    return place ? place->u.value : unless_thrown(lend_field(target, next()));
}

// The plain property that the object had at this index when the function was described.
INLINE JSProperty *still_at(JSObject *object, uint32_t index, JSAtom key) {
    JSShape *shape = object->shape;
    if (index >= shape->prop_count || get_shape_prop(shape)[index].atom != key || !is_plain(get_shape_prop(shape) + index)) return NULL;
    JSProperty *place = object->prop + index;
    __builtin_assume(place != NULL);
    return place;
}

// The operand is an object and an index.
INLINE JSProperty *still_there(void) { return still_at((JSObject *)(uintptr_t)operand(), operand() >> 32, detail()); }

STENCIL(JSValue, get_global)(void) {
    JSProperty *place = has_lexical_globals ? NULL : still_there();
    if (place) return place->u.value;
    RARELY return unless_thrown(lend_global(next()));
}

STENCIL(JSValue, get_string_method)(JSValue target) {
    JSProperty *place = JS_IsString(target) ? still_there() : NULL;
    return place ? place->u.value : unless_thrown(lend_field(target, next()));
}

STENCIL(JSValue, get_static_method)(JSValue target) {
    JSProperty *place = JS_IsObject(target) ? still_at(JS_VALUE_GET_OBJ(target), operand() >> 32, detail()) : NULL;
    if (place) return place->u.value;
    RARELY return unless_thrown(lend_field(target, next()));
}

STENCIL(JSValue, get_array_method)(JSValue target) {
    JSProperty *place = JS_IsObject(target) && JS_VALUE_GET_OBJ(target)->shape == ctx->array_shape ? still_there() : NULL;
    return place ? place->u.value : unless_thrown(lend_field(target, next()));
}

STENCIL(JSValue, get_length)(JSValue target) {
    if (JS_IsObject(target) && JS_VALUE_GET_OBJ(target)->class_id == JS_CLASS_ARRAY) return JS_VALUE_GET_OBJ(target)->prop[0].u.value;
    if (JS_VALUE_GET_TAG(target) == JS_TAG_STRING) return js_int32(JS_VALUE_GET_STRING(target)->len);
    RARELY return unless_thrown(lend_length(target, next()));
}

INLINE JSValue *element(JSValue target, JSValue key) {
    JSObject *array = JS_VALUE_GET_OBJ(target);
    if (!JS_IsObject(target) || array->class_id != JS_CLASS_ARRAY || key >= array->u.array.count) return NULL;
    JSValue *place = array->u.array.u.values + (uint32_t)key;
    __builtin_assume(place != NULL);
    return place;
}

STENCIL(JSValue, get_element)(JSValue target, JSValue key) {
    JSValue *place = element(target, key);
    if (place) return *place;
    JSString *text = JS_VALUE_GET_STRING(target);
    if (is_narrow(target) && key < text->len && text->kind == JS_STRING_KIND_NORMAL && ((int8_t *)(text + 1))[key] >= 0)
        return characters[((uint8_t *)(text + 1))[key]];
    return unless_thrown(lend_element(target, key, next()));
}

STENCIL(void, put_field)(JSValue target, JSValue value) {
    int mask = JS_PROP_TMASK | JS_PROP_WRITABLE | JS_PROP_LENGTH;
    JSProperty *place = JS_IsObject(target) ? probe(JS_VALUE_GET_OBJ(target), detail(), mask, JS_PROP_WRITABLE) : NULL;
    if (place) replace(&place->u.value, value);
    else if (put_field(target, value, next()) < 0) fail();
}

STENCIL(void, put_element)(JSValue target, JSValue key, JSValue value) {
    JSValue *place = element(target, key);
    if (place) replace(place, value);
    else if (put_element(target, key, value, next()) < 0) fail();
}

STENCIL(JSValue, get_private)(JSValue target, JSValue name) { return unless_thrown(get_private(target, name, next())); }

// Literals. An object starts with all the keys that its literal is known to give it.

STENCIL(JSValue, object)(void) { return make_literal((JSShape *)detail()); }
STENCIL(void, fill_field)(JSValue target, JSValue value) { JS_VALUE_GET_OBJ(target)->prop[detail()].u.value = value; }
STENCIL(void, add_field)(JSValue target, JSValue value) { if (add_field(target, value, next()) < 0) fail(); }
STENCIL(JSValue, array)(void) { return make_array(detail(), top() - detail()); }
STENCIL(JSValue, pattern)(JSValue source, JSValue code) { return unless_thrown(make_pattern(source, code)); }
STENCIL(void, set_name)(JSValue function) { if (give_name(function, next()) < 0) fail(); }
STENCIL(JSValue, closure)(void) { return unless_thrown(make_closure(operand())); }

// Calls. Their arguments are in memory.

INLINE JSValue call(JSValue function, JSValue this) {
    frame()->engine.cur_pc = next();
    return unless_thrown((compiled_code_of(function) ?: call_uncompiled)(function, this, JS_UNDEFINED, detail(), top() - detail(), operand()));
}

STENCIL(JSValue, call)(JSValue function) { return call(function, JS_UNDEFINED); }
STENCIL(JSValue, call_method)(JSValue this, JSValue function) { return call(function, this); }

// For a method with the name of a built-in that needs no frame.
#define FRAMELESS_CALL(kind)                                                                                  \
    STENCIL(JSValue, call_##kind)(JSValue this, JSValue function) {                                           \
        bool is_it = JS_IsObject(function) && JS_VALUE_GET_OBJ(function)->frameless == kind;                  \
        JSValue result = is_it ? call_frameless(kind, this, detail(), top() - detail()) : JS_UNINITIALIZED;   \
        if (!JS_IsUninitialized(result)) return result;                                                       \
        RARELY return call(function, this);                                                                   \
    }
FRAMELESS_CALL(Imul) FRAMELESS_CALL(CharCodeAt) FRAMELESS_CALL(Push) FRAMELESS_CALL(Min) FRAMELESS_CALL(Max)
FRAMELESS_CALL(IsArray) FRAMELESS_CALL(IsInteger) FRAMELESS_CALL(Floor)

STENCIL(JSValue, construct)(JSValue function, JSValue target) {
    frame()->engine.cur_pc = next();
    return unless_thrown(construct(function, target, detail(), top() - detail(), operand()));
}

// Operators.

#define OTHERWISE(operator, left, right) RARELY return unless_thrown(operate(left, right, OP_##operator, next()))

// `exact` is computed in 64 bits from `a` and `b`, and counts if `holds` and if it fits in 32.
#define ARITHMETIC(operator, holds, exact)                                       \
    STENCIL(JSValue, operator)(JSValue left, JSValue right) {                    \
        int64_t a = JS_VALUE_GET_INT(left), b = JS_VALUE_GET_INT(right);         \
        if (are_ints(left, right) && (holds) && (exact) == (int32_t)(exact)) return js_int32(exact); \
        OTHERWISE(operator, left, right);                                        \
    }
ARITHMETIC(add, true, a + b)
ARITHMETIC(sub, true, a - b)
ARITHMETIC(mul, a * b != 0 || (a | b) >= 0, a * b)
ARITHMETIC(mod, a >= 0 && b > 0, (int32_t)((uint32_t)a % (uint32_t)b))
ARITHMETIC(and, true, a & b)
ARITHMETIC(or, true, a | b)
ARITHMETIC(xor, true, a ^ b)
ARITHMETIC(shl, true, (int32_t)((uint32_t)a << (b & 31)))
ARITHMETIC(sar, true, (int32_t)a >> (b & 31))
ARITHMETIC(shr, true, (int64_t)((uint32_t)a >> (b & 31)))

STENCIL(JSValue, operate)(JSValue left, JSValue right) { return unless_thrown(operate(left, right, detail(), next())); }

#define UNARY(operator, holds, exact)                                            \
    STENCIL(JSValue, operator)(JSValue value) {                                  \
        int32_t a = JS_VALUE_GET_INT(value);                                     \
        if (JS_VALUE_GET_TAG(value) == JS_TAG_INT && (holds)) return js_int32(exact); \
        RARELY return unless_thrown(operate_slowly(value, JS_UNDEFINED, OP_##operator, next())); \
    }
UNARY(inc, a != INT32_MAX, a + 1)
UNARY(dec, a != INT32_MIN, a - 1)
UNARY(neg, a != 0 && a != INT32_MIN, -a)
UNARY(not, true, ~a)

// A number keeps its spelling.
STENCIL(JSValue, plus)(JSValue value) {
    return JS_IsNumber(value) ? value : unless_thrown(operate_slowly(value, JS_UNDEFINED, OP_plus, next()));
}

STENCIL(JSValue, typeof)(JSValue value) { return JS_MKPTR(JS_TAG_STRING, rt->atom_array[type_of(value)]); }

// Tests, which give 0 or 1.

#define COMPARISON(operator, sign)                                               \
    STENCIL(int, operator)(JSValue left, JSValue right) {                        \
        if (are_ints(left, right)) return JS_VALUE_GET_INT(left) sign JS_VALUE_GET_INT(right); \
        OTHERWISE(operator, left, right);                                        \
    }
COMPARISON(lt, <)
COMPARISON(lte, <=)
COMPARISON(gt, >)
COMPARISON(gte, >=)
COMPARISON(eq, ==)

STENCIL(int, strict_eq)(JSValue left, JSValue right) {
    if (are_ints(left, right) || compare_by_bits(left, right)) return left == right;
    return are_identical(left, right);
}

STENCIL(int, is)(JSValue value) { return value == operand(); }
STENCIL(int, is_nullish)(JSValue value) { return JS_IsNull(value) | JS_IsUndefined(value); }
STENCIL(int, is_string)(JSValue value) { return JS_IsString(value); }
STENCIL(int, is_number)(JSValue value) { return JS_IsNumber(value); }

STENCIL(int, has_type)(JSValue value) {
    JSClassID class = JS_IsObject(value) ? JS_VALUE_GET_OBJ(value)->class_id : 0;
    return (class == JS_CLASS_OBJECT ? JS_ATOM_object : class == JS_CLASS_BYTECODE_FUNCTION ? JS_ATOM_function : type_of(value)) == detail();
}

STENCIL(int, truthy)(JSValue value) {
    if ((uint32_t)JS_VALUE_GET_TAG(value) <= JS_TAG_UNDEFINED) return JS_VALUE_GET_INT(value) != 0;
    return JS_IsObject(value) || is_truthy(value);
}

STENCIL(int, in)(JSValue key, JSValue target) { return unless_thrown(has_key(key, target, next())); }
STENCIL(int, instanceof)(JSValue value, JSValue class) { return unless_thrown(is_instance(value, class, next())); }
