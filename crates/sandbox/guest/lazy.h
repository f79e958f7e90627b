// What lazy.js needs of the engine. Its internals are declared by now.

// The libraries' globals that the module names, which the engine reports as it reads the bytecode.
static struct { JSAtom names[64]; size_t count; bool is_complete; } named;

static void note_global(JSAtom name) {
    JSShapeProperty *property = find_own_property1(JS_VALUE_GET_OBJ(ctx->global_obj), name);
    if (named.is_complete || !property || (property->flags & JS_PROP_TMASK) != JS_PROP_GETSET) return;
    for (size_t i = 0; i < named.count; i++)
        if (named.names[i] == name) return;
    if (named.count < countof(named.names)) named.names[named.count++] = name;
}

// Then they are in the module's snapshot, and its runs need not evaluate them.
static void load_named_libraries(void) {
    named.is_complete = true;
    for (size_t i = 0; i < named.count; i++) checked(JS_GetProperty(ctx, ctx->global_obj, named.names[i]));
}

// Of a reply that is bytecode.
static JSValue read_bytecode(size_t length) {
    JSValue code = JS_ReadObject(ctx, reply.bytes, length, JS_READ_OBJ_BYTECODE);
    // A snapshot that follows need not hold it twice.
    memset(reply.bytes, 0, length);
    return checked(code);
}

// `readLibrary(Library.Timers)` in the prelude: the function that the file is the body of.
static JSValue read_library(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    uint8_t library = JS_VALUE_GET_INT(arguments[0]);
    return JS_EvalFunction(ctx, read_bytecode(exchange(CallLibrary, &library, 1)));
}

// Called whenever no microtask is left, until it returns false.
static JSValue idle_task;
// The handler has given its result, and the timers that it has left are being tried out.
static bool has_returned;
// How far the clock has moved for them.
static int64_t trial_ms;

static void refuse_if_lasting(int call) {
    if (call == CallSet || call == CallDelete || call == CallSend || call == CallCancel || call == CallRequest ||
        call == CallReject || call == CallLog)
        checked(JS_ThrowTypeError(ctx, "a timer with a delay never fires, so this would be lost: use ctx.send with delayMs"));
}

// `whenIdle(task, trial_ms)` in the prelude.
static JSValue when_idle(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    if (!JS_IsObject(idle_task)) idle_task = js_dup(arguments[0]);
    if (count > 1) JS_ToInt64(ctx, &trial_ms, arguments[1]);
    return JS_UNDEFINED;
}
