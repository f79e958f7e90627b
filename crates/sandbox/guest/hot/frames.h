// Where compiled code and the interpreter meet. A compiled function keeps its variables in a frame like the
// interpreter's, which can therefore do a rare instruction for it, or take the rest of the call over.

// Counts the calls of each function and the turns of its loops, until it is compiled. The host reads this after a run.
__attribute__((used)) struct { uint32_t count; struct { const void *code; uint32_t heat; } entries[HEAT_ENTRIES]; } heat;
// The entry of all that is not to be counted. The host skips it.
#define UNCOUNTED 1

static void start_counting_heat(void) { heat.count = HEAT_OF_KEPT_CODE + 1; }

static no_inline uint16_t first_heat(const void *code) {
    if (heat.count == 0) return 0;
    if (heat.count == HEAT_ENTRIES) return UNCOUNTED;
    heat.entries[heat.count].code = code;
    return heat.count++;
}

static inline void add_heat(JSFunctionBytecode *function) {
    if (unlikely(!function->heat_entry)) function->heat_entry = function->func_kind == JS_FUNC_NORMAL ? first_heat(function) : UNCOUNTED;
    heat.entries[function->heat_entry].heat++;
}

// A function that assigns to a parameter frees the argument there and then, if its caller has no more use for it. The
// last parameter of compiled code has a bit for each such argument, of which the highest stands for all further ones.
#define ALL_SPARE UINT64_MAX

INLINE bool is_spare(uint64_t spare, int index) { return spare >> min_int(index, 63) & 1; }

INLINE Compiled *compiled_code_of(JSValueConst function) {
    JSObject *object = JS_VALUE_GET_OBJ(function);
    return JS_IsObject(function) && object->class_id == JS_CLASS_BYTECODE_FUNCTION ? object->u.func.function_bytecode->compiled : NULL;
}

static no_inline JSValue interpret(JSContext *realm, JSValueConst function, JSValueConst this, JSValueConst new_target,
                                   int count, JSValueConst *arguments, int flags) {
    return interpreter(false, realm, function, this, new_target, count, arguments, flags);
}

static inline JSValue JS_CallInternal(JSContext *realm, JSValueConst function, JSValueConst this, JSValueConst new_target,
                                      int count, JSValueConst *arguments, int flags) {
    Compiled *code = compiled_code_of(function);
    if (code) return code(function, this, new_target, count, arguments, flags & JS_CALL_FLAG_COPY_ARGV ? 0 : ALL_SPARE);
    return interpret(realm, function, this, new_target, count, arguments, flags);
}

// A property's value is lent by its object. One that a getter has made is lent from here.
static JSValue lent;

static JSValue lend(JSValue value) {
    if (JS_VALUE_HAS_REF_COUNT(value)) set_value(ctx, &lent, value);
    return value;
}

// No loan lasts into the interpreter, a built-in, a loop's next turn or the caller. Those may need the memory.
INLINE void end_loan(void) {
    if (unlikely(lent)) set_value(ctx, &lent, 0);
}

// The interpreter needs all of a call's arguments to be spare, or none. So the others get a count for that long.
INLINE void count_others(int count, JSValueConst *arguments, uint64_t spare) {
    for (int i = 0; i < count; i++)
        if (!is_spare(spare, i)) js_dup(arguments[i]);
}

INLINE void release_others(int count, JSValueConst *arguments, uint64_t spare) {
    for (int i = 0; i < count; i++)
        if (!is_spare(spare, i)) release(arguments[i]);
}

static no_inline JSValue call_interpreted(JSValueConst function, JSValueConst this, JSValueConst new_target, int count, JSValueConst *arguments, uint64_t spare) {
    int flags = JS_IsUndefined(new_target) ? 0 : JS_CALL_FLAG_CONSTRUCTOR;
    // Such arguments may lie anywhere, and must stay as they are.
    if (!spare) return interpret(ctx, function, this, new_target, count, arguments, flags | JS_CALL_FLAG_COPY_ARGV);
    count_others(count, arguments, spare);
    JSValue result = interpret(ctx, function, this, new_target, count, arguments, flags);
    return release_others(count, arguments, spare), result;
}

// What compiled code calls in place of a function that has none.
static no_inline JSValue call_uncompiled(JSValueConst function, JSValueConst this, JSValueConst new_target, int count, JSValueConst *arguments, uint64_t spare) {
    end_loan();
    if (!JS_IsObject(function) || JS_VALUE_GET_OBJ(function)->class_id != JS_CLASS_C_FUNCTION)
        return call_interpreted(function, this, new_target, count, arguments, spare);
    return call_built_in(function, this, count, arguments);
}

INLINE JSFunctionBytecode *function_of(const Frame *frame) { return JS_VALUE_GET_OBJ(frame->engine.cur_func)->u.func.function_bytecode; }

INLINE Frame *running_frame(void) { return (Frame *)rt->current_stack_frame; }

// The interpreter goes on from the frame's instruction and top, and ends the call.
static no_inline JSValue finish_call(Frame *frame, int flags) {
    end_loan();
    for (uint32_t lent = frame->lent_slots; lent; lent &= lent - 1) js_dup(frame->slots[ctz32(lent)]);
    return interpret(ctx, JS_MKPTR(JS_TAG_INT, frame), JS_UNDEFINED, JS_UNDEFINED, 0, NULL, flags);
}

// `owned` has a bit for each place of the stack that holds a counted value. The others hold anything.
static no_inline JSValue unwind(uint64_t owned) {
    Frame *frame = running_frame();
    JSValue *top = frame->engine.var_buf + function_of(frame)->var_count;
    for (; owned; owned >>= 1, top++)
        if (!(owned & 1)) *top = JS_UNDEFINED;
    frame->engine.cur_sp = top;
    return finish_call(frame, FRAME_IS_GIVEN | STARTS_BY_THROWING);
}

static no_inline JSValue hand_over(uint8_t *instruction, JSValue *top) {
    Frame *frame = running_frame();
    frame->engine.cur_pc = instruction, frame->engine.cur_sp = top;
    return finish_call(frame, FRAME_IS_GIVEN);
}

// Gives JS_UNINITIALIZED, or the call's result if the instruction has thrown.
static no_inline JSValue interpret_one(uint8_t *instruction, JSValue *top) {
    Frame *frame = running_frame();
    frame->engine.cur_pc = instruction, frame->engine.cur_sp = top;
    end_loan();
    JSValue outcome = interpreter(true, ctx, JS_MKPTR(JS_TAG_INT, frame), JS_UNDEFINED, JS_UNDEFINED, 0, NULL, FRAME_IS_GIVEN);
    return JS_IsException(outcome) ? finish_call(frame, FRAME_IS_GIVEN | STARTS_BY_THROWING) : JS_UNINITIALIZED;
}
