openapi: 3.1.0
info:
  title: tidewell
  version: 0.6.0
  description: |
    Every node serves the whole API. `http-api.md` has the rules that a schema cannot state, and `live.md` the
    messages of watches and of the WebSocket. Integers in values may exceed 2^53. An answer about a space that
    another node leads has that node's URL in the header `Tidewell-Leader`.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
servers: [{ url: "http://127.0.0.1:7400" }]
security: [{ token: [] }]

paths:
  /v1/spaces/{space}:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: getSpace
      summary: The space's status
      description: >-
        `executor` is null while the space is idle. It is `stuck` if no executor takes its work, if none of that has moved
        for 30 s, if a target has taken none of its effects for as long, or if it needs records that are `unreadable`.
        It is `overloaded` while it refuses posts because it cannot keep up. `rollbackNoticedAt` is when it was last found
        to be rolled back, in milliseconds since 1970. `derivedErrors` counts the derived values that hold an error.
        `brokenIndexes` has each index that has failed on a document, with the first such and its error.
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema:
                type: object
                required: [seq, tenant, executor, epoch, leader, replicas, pendingEvents, pendingEffects, oldestPendingMs]
                properties:
                  seq: { $ref: "#/components/schemas/Count" }
                  tenant: { $ref: "#/components/schemas/Count" }
                  executor: { type: [string, "null"] }
                  epoch: { $ref: "#/components/schemas/Count" }
                  leader: { type: string }
                  replicas: { type: array, items: { type: string } }
                  pendingEvents: { $ref: "#/components/schemas/Count" }
                  pendingEffects: { $ref: "#/components/schemas/Count" }
                  oldestPendingMs: { $ref: "#/components/schemas/Count" }
                  stuck: { type: boolean }
                  deleting: { type: boolean }
                  unreadable: { type: [string, "null"] }
                  overloaded: { type: boolean }
                  rollbackNoticedAt: { type: [integer, "null"], format: int64 }
                  restoring: { type: boolean }
                  derivedErrors: { $ref: "#/components/schemas/Count" }
                  brokenIndexes:
                    type: array
                    items: { type: object, properties: { program: { type: string }, index: { type: string }, document: { type: string }, error: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteSpace
      summary: Erase the space, for the admin. After a 202, repeat it under the same key
      description: >-
        An empty name has its next tenant's number already. So give `seen` the space's `seq`, or 0 if it is `deleting`,
        in place of `Tidewell-Tenant`. The answer is then 412 if the name was empty at that seq and has been written to since.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/tenant"
        - { name: seen, in: query, description: A deletion since this seq counts as the one that is asked for, schema: { $ref: "#/components/schemas/Count" } }
        - { name: force, in: query, description: "If the space's header is malformed, erase it whoever its tenant is", schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The deletion has completed. `tenant` is the name's next
          content: &deletion
            application/json: { schema: { type: object, required: [status, tenant], properties: { status: { enum: [deleted, deleting] }, tenant: { $ref: "#/components/schemas/Count" } } } }
        "202": { description: It goes on by itself, content: *deletion }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/programs/{program}/streams/{stream}:
    parameters:
      - $ref: "#/components/parameters/space"
      - $ref: "#/components/parameters/program"
      - { name: stream, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    post:
      operationId: postEvent
      summary: Post an event
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/tenant", $ref: "#/components/parameters/wait", $ref: "#/components/parameters/traceparent"]
      requestBody: { description: The payload; none means null, content: { application/json: { schema: {} } } }
      responses:
        "200": { $ref: "#/components/responses/Event" }
        "202": { $ref: "#/components/responses/Event" }
        "422": { $ref: "#/components/responses/Event" }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/events:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: findEvent
      summary: The event that this user has posted under an idempotency key. A batch's key finds its first new event. Asking does not use the key up
      parameters: [{ name: key, in: query, required: true, schema: { type: string, minLength: 1, maxLength: 256 } }]
      responses:
        "200":
          description: That event, or none if no post under the key has been accepted so far
          content:
            application/json:
              schema:
                type: object
                required: [events]
                properties:
                  events:
                    type: array
                    maxItems: 1
                    items:
                      type: object
                      required: [id, seq, status]
                      properties:
                        id: { type: string }
                        seq: { type: integer, format: int64 }
                        status: { enum: [accepted, done, failed] }
                        commitSeq: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: postEvents
      summary: Post events in their order, all or none
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/tenant", $ref: "#/components/parameters/traceparent"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [events]
              additionalProperties: false
              properties:
                events:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [program, stream]
                    additionalProperties: false
                    properties:
                      program: { $ref: "#/components/schemas/Name" }
                      stream: { $ref: "#/components/schemas/Name" }
                      payload: {}
                      key: { type: string, minLength: 1, maxLength: 256, description: It works as in a single post }
      responses:
        "202":
          description: All are durable. One whose key was known has the id and the seq that it got first.
          content:
            application/json:
              schema:
                type: object
                required: [events]
                properties:
                  events:
                    type: array
                    items: { type: object, required: [id, seq], properties: { id: { type: string }, seq: { type: integer, format: int64 } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/hooks/{program}/{stream}:
    parameters:
      - $ref: "#/components/parameters/space"
      - $ref: "#/components/parameters/program"
      - { name: stream, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    post:
      operationId: deliverWebhook
      summary: Deliver a webhook, with the headers that the hook's scheme signs it by
      description: The answer's header `Tidewell-Event` has the event's id. A query is ignored.
      security: []
      requestBody: { description: At most 256 KiB, content: { "*/*": { schema: {} } } }
      responses:
        "200": { description: "For the scheme `slack`: no body, or `{ challenge }` for a `url_verification`" }
        "202": { $ref: "#/components/responses/Event" }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/programs/{program}/queries/{name}:
    parameters:
      - $ref: "#/components/parameters/space"
      - $ref: "#/components/parameters/program"
      - { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    post:
      operationId: query
      summary: Ask a program's query
      requestBody: { description: The arguments; none means null, content: { application/json: { schema: {} } } }
      responses:
        "200": &answer
          description: What the query gave at `seq`
          content:
            application/json:
              schema:
                type: object
                required: [status, seq]
                properties: { status: { enum: [done, failed] }, seq: { type: integer, format: int64 }, result: {}, error: { type: object } }
        "422": *answer
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/events/{id}:
    parameters: &eventPath [$ref: "#/components/parameters/space", $ref: "#/components/parameters/id"]
    get:
      operationId: getEvent
      summary: An event's status
      parameters: [$ref: "#/components/parameters/wait"]
      responses: { "200": { $ref: "#/components/responses/Event" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/events/{id}/trace:
    parameters: [$ref: "#/components/parameters/space", $ref: "#/components/parameters/id"]
    get:
      operationId: traceEvent
      summary: All that an event has led to, with each hop's times. It needs `operate`, and only the admin sees other spaces
      responses:
        "200":
          description: The chain. What no node remembers is null
          content:
            application/json:
              schema:
                type: object
                required: [hops, truncated, unreachable]
                properties:
                  truncated: { type: boolean, description: The chain has more hops }
                  unreachable: { type: array, items: { type: string }, description: Nodes that have not answered }
                  hops:
                    type: array
                    description: The event itself comes first, and each hop before all that it has led to
                    items:
                      type: object
                      required: [id, depth, space, status, timers, omittedReplies, attempts]
                      properties:
                        id: { type: string }
                        parent: { type: [string, "null"] }
                        depth: { type: integer, format: int64 }
                        space: { type: string }
                        kind: { type: [string, "null"], enum: [post, send, reply, change, schedule, hook, request, null] }
                        to: { type: [string, "null"], description: "`program/stream`, or a request's method and host" }
                        status: { type: string, enum: [done, failed, pending, hidden, unknown], description: A request that has ended is done if its last attempt got a status below 400 }
                        error: { type: [string, "null"], description: The code }
                        attempt: { type: [integer, "null"], format: int64 }
                        node: { type: [string, "null"] }
                        startedAt: { type: [integer, "null"], format: int64 }
                        finishedAt: { type: [integer, "null"], format: int64 }
                        waits:
                          type: [object, "null"]
                          required: [queueMs, commitMs]
                          properties:
                            arrivalMs: { type: integer, format: int64 }
                            queueMs: { type: integer, format: int64 }
                            loadMs: { type: integer, format: int64 }
                            cpuMs: { type: number }
                            commitMs: { type: integer, format: int64 }
                        omittedReplies: { type: integer, format: int64, description: "Beyond ten to one stream, replies that have led to nothing are only counted" }
                        timers:
                          type: array
                          description: Those that are not known to have fired
                          items: { type: object, properties: { to: { type: string }, dueAt: { type: integer, format: int64 } } }
                        attempts:
                          type: array
                          items:
                            type: object
                            properties:
                              startedAt: { type: integer, format: int64 }
                              finishedAt: { type: integer, format: int64 }
                              status: { type: [integer, "null"], format: int64, description: Null if no answer came }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/docs:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listDocuments
      summary: A page of documents, in byte order of id
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - { name: snapshot, in: query, description: "`new`, or the `snapshot` of the page before", schema: { type: string } }
        - { name: mustExist, in: query, description: Gives 404 for a space that is deleted or has never been written, schema: { type: boolean } }
      responses: { "200": { $ref: "#/components/responses/Documents" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/docs/{id}:
    parameters: *eventPath
    get:
      operationId: getDocument
      summary: A document or a derived value
      parameters: [$ref: "#/components/parameters/ifMatch", $ref: "#/components/parameters/ifNoneMatch"]
      responses: &value
        "200": { description: The value, headers: { ETag: { description: Its version, schema: { type: string } } }, content: { application/json: { schema: {} } } }
        "304": { description: "`If-None-Match` names the current version" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putDocument
      summary: Write a document
      parameters: &write
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
      requestBody: { required: true, content: { application/json: { schema: {} } } }
      responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } }
    delete: { operationId: deleteDocument, summary: Delete a document, parameters: *write, responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/spaces/{space}/doc:
    description: The same as `docs/{id}`, and right for ids with `.` or `..` segments too
    parameters: [$ref: "#/components/parameters/space", { name: id, in: query, required: true, schema: { type: string } }]
    get:
      operationId: getDocumentByQuery
      summary: A document or a derived value
      parameters: [$ref: "#/components/parameters/ifMatch", $ref: "#/components/parameters/ifNoneMatch"]
      responses: *value
    put:
      operationId: putDocumentByQuery
      summary: Write a document
      parameters: *write
      requestBody: { required: true, content: { application/json: { schema: {} } } }
      responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } }
    delete: { operationId: deleteDocumentByQuery, summary: Delete a document, parameters: *write, responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/spaces/{space}/read:
    parameters: [$ref: "#/components/parameters/space"]
    post:
      operationId: read
      summary: Documents and derived values as they all were at one seq
      requestBody:
        required: true
        content: &ids
          application/json:
            schema: { type: object, required: [ids], additionalProperties: false, properties: { ids: { type: array, items: { type: string } } } }
      responses: { "200": { $ref: "#/components/responses/Documents" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/commit:
    parameters: [$ref: "#/components/parameters/space"]
    post:
      operationId: commit
      summary: Write several documents, all or none
      parameters: &keyed [$ref: "#/components/parameters/key", $ref: "#/components/parameters/tenant"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                expect: { type: object, additionalProperties: { $ref: "#/components/schemas/Count" }, description: Versions by id; 0 expects absence }
                set: { type: object, description: Values by id }
                delete: { type: array, items: { type: string } }
                triggers: { enum: [run, skip, refuse], default: run, description: With `refuse` it gets 412 if it could fire one }
      responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/triggers:
    parameters: [$ref: "#/components/parameters/space"]
    post:
      operationId: findTriggers
      summary: Those of some documents whose change may fire an `onChange`
      description: >-
        That is all of them if a program has one on a derived value. It needs the right `write` for each id.
      requestBody: { required: true, content: *ids }
      responses:
        "200":
          description: Their ids
          content:
            application/json:
              schema:
                type: object
                required: [ids]
                properties:
                  ids: { type: array, items: { type: string } }
                  canRefuse: { type: boolean, description: Whether a commit takes `refuse`. That begins with version 7 }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/watch:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: watch
      summary: Follow documents and derived values
      parameters: [{ name: id, in: query, schema: { type: array, items: { type: string } } }, { name: prefix, in: query, schema: { type: array, items: { type: string } } }]
      responses: &updates
        "200":
          description: Server-sent events, each `{ seq, reset, tenant, docs }`
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: watchByForm
      summary: The same, for more ids and prefixes than fit a URL, which must then have no query
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema: { type: object, properties: { id: { type: array, items: { type: string } }, prefix: { type: array, items: { type: string } } } }
      responses: *updates

  /v1/spaces/{space}/programs:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listPrograms
      summary: A page of programs, without their sources
      parameters: &paged [$ref: "#/components/parameters/after", $ref: "#/components/parameters/limit"]
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [programs, next]
                properties:
                  programs: { type: array, items: { $ref: "#/components/schemas/Program" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: deployAll
      summary: Install or change several programs in one commit, all or none; 409 until an upgrade from 0.5.0 is finalized
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/tenant"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [programs]
              properties:
                dryRun: { type: boolean }
                programs:
                  type: object
                  additionalProperties:
                    allOf:
                      - $ref: "#/components/schemas/ProjectProgram"
                      - type: object
                        properties:
                          annotation: { type: string }
                          paused: { type: boolean }
                          ifVersion: { type: integer, format: int64, description: "The program's version, or 0 if it must be new" }
      responses:
        "200":
          description: The hash of each source, with `seq`, or for a dry run with `stranded` and `partial`
          content:
            application/json:
              schema:
                type: object
                required: [codes]
                properties:
                  codes: { type: object, additionalProperties: { type: string } }
                  seq: { $ref: "#/components/schemas/Count" }
                  stranded: { type: array, items: { $ref: "#/components/schemas/StrandedWork" } }
                  partial: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/programs/{program}:
    parameters: [$ref: "#/components/parameters/space", $ref: "#/components/parameters/program"]
    get:
      operationId: getProgram
      summary: A program, with its source
      parameters: [$ref: "#/components/parameters/ifMatch", $ref: "#/components/parameters/ifNoneMatch"]
      responses:
        "200": { description: The program, headers: { ETag: { description: Its version, schema: { type: string } } }, content: { application/json: { schema: { $ref: "#/components/schemas/Program" } } } }
        "304": { description: "`If-None-Match` names the current version" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: deploy
      summary: Install or change a program; fields left out keep their values
      description: >-
        Give a `source`, or the `code` of one that a program of this space uses. A new program starts with the config `{}`.
        `acceptFrom` lists `space`, `space/program` or `*`, with `space@TENANT` for a tenant other than 0. `annotation` is up to 256 bytes of the deployer's own text.
        A program's version is the seq that last changed it.
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                source: { type: string }
                code: { type: string, description: "A source's hash, or `previous` for the source and config before the last change of either" }
                config: {}
                acceptFrom: { type: array, items: { type: string } }
                annotation: { type: string }
                can:
                  description: Confines the program to these rights; `null` sets it free
                  type: [array, "null"]
                  items: { type: string }
                  maxItems: 256
                limits: &limits
                  type: object
                  additionalProperties: false
                  properties: { cpuMs: { type: integer, format: int64, minimum: 1, maximum: 1000 } }
                paused: { type: boolean }
      responses: { "200": { $ref: "#/components/responses/Deployed" }, default: { $ref: "#/components/responses/Error" } }
    delete: { operationId: removeProgram, summary: Remove a program, parameters: *write, responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/spaces/{space}/upgrade:
    parameters: [$ref: "#/components/parameters/space"]
    post:
      operationId: upgrade
      summary: Move every program from one source to another, at once
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from, source]
              additionalProperties: false
              properties: { from: { type: string }, source: { type: string } }
      responses: { "200": { $ref: "#/components/responses/Deployed" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/secrets/{name}:
    parameters: [$ref: "#/components/parameters/space", $ref: "#/components/parameters/name"]
    put:
      operationId: putSecret
      summary: Store a secret for programs' HTTP requests
      parameters: *write
      requestBody: { required: true, content: { application/json: { schema: { type: string } } } }
      responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } }
    delete: { operationId: deleteSecret, summary: Delete a secret, parameters: *write, responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/spaces/{space}/failures:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listFailures
      summary: A page of failed events and undeliverable effects, oldest first
      description: >-
        An undeliverable effect has a `target`, the space that it was for.
      parameters: *paged
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [failures, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  failures:
                    type: array
                    items:
                      type: object
                      required: [id, program, stream, payload, attempt, failedAt, error, replied, cause]
                      properties:
                        id: { type: string }
                        target: { type: string }
                        program: { type: string }
                        stream: { type: string }
                        payload: { description: "For an `onChange` event, it is a `Change`" }
                        attempt: { $ref: "#/components/schemas/Count" }
                        failedAt: { $ref: "#/components/schemas/Count" }
                        replied:
                          type: boolean
                          description: Its sender has had the error as its reply, so a retry gets 409 `already_replied`
                        cause: { $ref: "#/components/schemas/Cause" }
                        error: { $ref: "#/components/schemas/Error" }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/failures/retry:
    parameters: [$ref: "#/components/parameters/space"]
    post:
      operationId: retryFailures
      summary: Retry the failures that are listed, some at a time
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/tenant"
        - { name: program, in: query, schema: { $ref: "#/components/schemas/Name" } }
        - { name: code, in: query, description: That of the failure's error, schema: { type: string } }
        - { name: after, in: query, description: The `next` of the last answer, schema: { type: string } }
      responses: { "200": { $ref: "#/components/responses/Cleared" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/failures/dismiss:
    parameters: [$ref: "#/components/parameters/space"]
    post:
      operationId: dismissFailures
      summary: Dismiss the failures that are listed, some at a time
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/tenant"
        - { name: program, in: query, schema: { $ref: "#/components/schemas/Name" } }
        - { name: code, in: query, description: That of the failure's error, schema: { type: string } }
        - { name: after, in: query, description: The `next` of the last answer, schema: { type: string } }
      responses: { "200": { $ref: "#/components/responses/Cleared" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/failures/{id}:
    parameters: *eventPath
    delete:
      operationId: dismissFailure
      summary: Dismiss a failure
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/tenant"
        - { name: force, in: query, description: "Also if its row cannot be read, so that its sender gets no reply", schema: { type: boolean, default: false } }
      responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/failures/{id}/retry:
    parameters: *eventPath
    post:
      operationId: retryFailure
      summary: Put a failure at the back of its queue
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/tenant"
        - name: force
          in: query
          description: Also if it failed under 0.1.0, which did not record whether its sender had a reply
          schema: { type: boolean, default: false }
      responses: { "202": { $ref: "#/components/responses/Event" }, default: { $ref: "#/components/responses/Error" } }

  /v1/spaces/{space}/logs:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listLogs
      summary: A page of what committed runs have logged, oldest first
      description: >-
        `origin` is the id of the event or derived value.
      parameters: *paged
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [logs, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  logs:
                    type: array
                    items:
                      type: object
                      required: [number, at, program, origin, level, text]
                      properties:
                        number: { $ref: "#/components/schemas/Count" }
                        at: { $ref: "#/components/schemas/Count" }
                        program: { type: string }
                        origin: { type: string }
                        level: { enum: [debug, info, warn, error] }
                        text: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/graph:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: getGraph
      summary: A page of derived values, each with what it last read
      description: >-
        A listing's bounds are exclusive, or null. A `stale` value is computed again before it is read.
        An index is a node too, as `@program/#name`.
      parameters: *paged
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [nodes, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [id, stale, inputs]
                      properties:
                        id: { type: string }
                        stale: { type: boolean }
                        inputs:
                          type: array
                          items:
                            oneOf:
                              - { type: object, required: [id], properties: { id: { type: string } } }
                              - type: object
                                required: [prefix, above, below]
                                properties:
                                  prefix: { type: string }
                                  above: { type: [string, "null"] }
                                  below: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/queue:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: getQueue
      summary: The oldest pending work, and what it waits for
      description: >-
        The programs with the oldest events, and the spaces with the most undelivered effects. `pending` counts among the
        space's oldest 10,000 events. `delivered` is the number of the last effect that the target is known to have.
        `waitingFor` is text for people. An event with the stream `(timers)` holds the place of delayed sends that are due.
        If no copy can read some of the work, `stuck` is true and `unreadable` lists that in words.
      responses:
        "200":
          description: The queue
          content:
            application/json:
              schema:
                type: object
                required: [programs, targets, delayedSends, httpRequests]
                properties:
                  programs:
                    type: array
                    items:
                      type: object
                      properties:
                        program: { type: string }
                        pending: { $ref: "#/components/schemas/Count" }
                        oldest: { type: object, properties: { id: { type: string }, stream: { type: string }, waitedMs: { $ref: "#/components/schemas/Count" } } }
                        waitingFor: { type: string }
                  targets:
                    type: array
                    items: { type: object, properties: { space: { type: string }, pending: { $ref: "#/components/schemas/Count" }, delivered: { $ref: "#/components/schemas/Count" }, waitingFor: { type: string } } }
                  delayedSends: { $ref: "#/components/schemas/Count" }
                  httpRequests: { $ref: "#/components/schemas/Count" }
                  stuck: { type: boolean }
                  unreadable: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/timers:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listTimers
      summary: A page of delayed sends, soonest first
      parameters: *paged
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [timers, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  timers:
                    type: array
                    items:
                      type: object
                      required: [id, dueAt, program, key, to, payload]
                      properties:
                        id: { type: string }
                        dueAt: { $ref: "#/components/schemas/Count" }
                        program: { type: string }
                        key: { type: [string, "null"] }
                        to: { type: string }
                        payload: {}
                        cancelInDoubt: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/timers/{id}:
    parameters: *eventPath
    delete: { operationId: cancelTimer, summary: Cancel a delayed send, parameters: *keyed, responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/spaces/{space}/schedules:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listSchedules
      summary: A page of running schedules with their next ticks, soonest first
      parameters: *paged
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [schedules, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  schedules:
                    type: array
                    items:
                      type: object
                      required: [dueAt, program, stream, cron, timeZone]
                      properties: { dueAt: { $ref: "#/components/schemas/Count" }, program: { type: string }, stream: { type: string }, cron: { type: string }, timeZone: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/requests:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: listRequests
      summary: A page of HTTP requests without an answer, soonest first
      parameters: *paged
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [requests, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  requests:
                    type: array
                    items:
                      type: object
                      required: [id, dueAt, program, method, url, tries]
                      properties:
                        id: { type: string }
                        dueAt: { $ref: "#/components/schemas/Count" }
                        program: { type: string }
                        method: { type: string }
                        url: { type: string }
                        tries: { $ref: "#/components/schemas/Count" }
                        key: { type: [string, "null"] }
                        limit:
                          type: [object, "null"]
                          properties:
                            name: { type: string }
                            perSecond: { type: [number, "null"] }
                            atOnce: { type: [integer, "null"], format: int64 }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/requests/{id}:
    parameters: *eventPath
    delete: { operationId: cancelRequest, summary: Cancel an HTTP request, parameters: *keyed, responses: { "200": { $ref: "#/components/responses/Committed" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/spaces:
    get:
      operationId: listSpaces
      summary: A page of spaces, for the admin. The figures may be seconds old
      description: >-
        A large space's `bytes` are those of its last count, or an estimate if it has written more than that since. A
        listing has it counted again, in the background.
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: failing, in: query, schema: { type: boolean } }
        - { name: reused, in: query, description: "Only spaces whose tenant is not 0, each with its `tenant`. A page may be empty though more follow", schema: { type: boolean } }
        - { name: order, in: query, description: "`attention` gives one page: the spaces with the most failures, then the busiest", schema: { enum: [name, attention] } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [spaces, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  spaces:
                    type: array
                    items:
                      type: object
                      required: [name, bytes, failures, failedQueries, pendingEvents, eventsPerSecond, deleting]
                      properties:
                        name: { type: string }
                        bytes: { $ref: "#/components/schemas/Count" }
                        failures: { $ref: "#/components/schemas/Count" }
                        failedQueries: { $ref: "#/components/schemas/Count" }
                        pendingEvents: { $ref: "#/components/schemas/Count" }
                        eventsPerSecond: { type: number }
                        deleting: { type: boolean }
                        tenant: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/usage:
    get:
      operationId: listUsage
      summary: A page of all spaces' usage, former tenants' too, for the admin. It may be empty though more follow
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - &usageFrom { name: from, in: query, description: "Begins with the hour of this time, in milliseconds since 1970", schema: { $ref: "#/components/schemas/Count" } }
        - &usageTo { name: to, in: query, description: Ends before the hour of this time, schema: { $ref: "#/components/schemas/Count" } }
        - &usageOf { name: programPrefix, in: query, schema: { type: string } }
        - &usageBy { name: by, in: query, description: "`program` sums the hours up, and `space` the programs too", schema: { enum: [hour, program, space] } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses: &usage
        "200":
          description: The page. It is at most 15 s old
          content:
            application/json:
              schema:
                type: object
                required: [usage, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  usage:
                    type: array
                    items:
                      type: object
                      required: [space, tenant, runs, failed, queries, failedQueries, cpuMs, requests, bytesWritten]
                      properties:
                        space: { type: string }
                        tenant: { $ref: "#/components/schemas/Count" }
                        program: { type: string }
                        hour: { type: integer, format: int64, description: "Its start, in milliseconds since 1970" }
                        runs: { $ref: "#/components/schemas/Count" }
                        failed: { $ref: "#/components/schemas/Count" }
                        queries: { $ref: "#/components/schemas/Count" }
                        failedQueries: { $ref: "#/components/schemas/Count" }
                        cpuMs: { type: number }
                        requests: { $ref: "#/components/schemas/Count" }
                        bytesWritten: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/spaces/{space}/usage:
    parameters: [$ref: "#/components/parameters/space"]
    get:
      operationId: getUsage
      summary: A page of what the space's programs have used in the last 35 days
      parameters: [*usageFrom, *usageTo, *usageOf, *usageBy, $ref: "#/components/parameters/after", $ref: "#/components/parameters/limit"]
      responses: *usage

  /v1/feeds:
    get:
      operationId: listFeeds
      summary: The change feeds, in order of name, for the admin
      responses:
        "200":
          description: All of them
          content:
            application/json:
              schema:
                type: object
                required: [feeds]
                properties:
                  feeds: { type: array, items: { $ref: "#/components/schemas/Feed" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/feeds/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: putFeed
      summary: Add a change feed, or change how long it keeps its changes; 400 if it exists with another prefix
      parameters: [$ref: "#/components/parameters/key"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                prefix: { type: string, description: "Of the spaces' names. By default the feed has all" }
                keepMs: { type: integer, format: int64, minimum: 1000, description: "By default a day, or what the feed has" }
      responses:
        "200": { description: The feed, content: { application/json: { schema: { $ref: "#/components/schemas/Feed" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeFeed
      summary: Remove a change feed
      parameters: [$ref: "#/components/parameters/key"]
      responses:
        "200":
          description: It is gone. `removed` is false if there was none
          content:
            application/json:
              schema: { type: object, required: [removed], properties: { removed: { type: boolean } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/feeds/{name}/changes:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: getChanges
      summary: A page of a feed's changes, for the admin or a token with `feed:NAME`. It may be empty though more follow
      parameters:
        - { name: after, in: query, description: "The `next` of the last page. Without it, the present state comes first. `now` gives at once an empty page, after which all later commits come. An empty one is refused", schema: { type: string } }
        - $ref: "#/components/parameters/feedWait"
        - $ref: "#/components/parameters/feedPart"
        - $ref: "#/components/parameters/feedBytes"
      responses:
        "200": { $ref: "#/components/responses/FeedPage" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: getChangesAfterLongCursor
      summary: The same, for a cursor that is too long for a URL. It changes nothing
      parameters:
        - $ref: "#/components/parameters/feedWait"
        - $ref: "#/components/parameters/feedPart"
        - $ref: "#/components/parameters/feedBytes"
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [after], properties: { after: { type: string } } } } }
      responses:
        "200": { $ref: "#/components/responses/FeedPage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/connect:
    get:
      operationId: connect
      summary: A WebSocket for many requests and watches; its first message holds the token
      security: []
      responses: { "101": { description: The WebSocket is open }, default: { $ref: "#/components/responses/Error" } }

  /v1/watch:
    post:
      operationId: watchMany
      summary: Many watches, of queries too, in one response; for clients that no WebSocket reaches
      parameters:
        - { name: once, in: query, description: End once each watch has had one message, schema: { type: boolean } }
        - { name: wait, in: query, description: End once a watch's message has been the last for this many seconds, schema: { type: number } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 10000
              items:
                type: object
                required: [id, watch]
                properties:
                  id: { type: integer, format: int64, minimum: 1 }
                  watch:
                    description: Either `ids` and `prefixes`, or `program`, `query` and `args`
                    type: object
                    required: [space]
                    properties: { space: { type: string }, ids: { type: array, items: { type: string } }, prefixes: { type: array, items: { type: string } }, program: { type: string }, query: { type: string }, args: {} }
      responses:
        "200":
          description: Server-sent events, each `{ id, seq, reset, tenant, docs }`, `{ id, status, body }` or `{}`
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster:
    get:
      operationId: getCluster
      summary: The nodes and the health of the shards
      description: >-
        `liveness` is `down` once another node has pinged the node in vain. `groups` counts the shards and the control group.
        Those not known to have three current copies are `underReplicated`: `short` if they are known to lack one, and
        otherwise `unreported`. Those being split or moved are `changing`. A store is `awaited` while copies
        cannot serve without it. If the control group is among them, the 503 names the store.
      responses:
        "200":
          description: The cluster
          content:
            application/json:
              schema:
                type: object
                required: [id, version, nodes, shards, groups, underReplicated, short, unreported, changing, secret]
                properties:
                  id: { type: [string, "null"], description: Null for a moment after the founding or an upgrade }
                  version: { type: integer, format: int64, description: That of the messages and rows in use }
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        role: { enum: [both, store, executor] }
                        machine: { type: string }
                        zone: { type: [string, "null"] }
                        url: { type: string }
                        up: { type: boolean }
                        liveness: { enum: [up, down, unknown] }
                        release: { type: [string, "null"], description: Null if the control group's leader has not heard from it }
                        versions: { type: [object, "null"], properties: { oldest: { $ref: "#/components/schemas/Count" }, newest: { $ref: "#/components/schemas/Count" } } }
                        draining: { type: boolean }
                        awaited: { type: boolean }
                        control: { type: boolean }
                        shards: { $ref: "#/components/schemas/Count" }
                        leads: { $ref: "#/components/schemas/Count" }
                        spaces: { $ref: "#/components/schemas/Count" }
                        secrets: { type: array, items: { type: string }, description: "The ids of its secrets, its own first" }
                        cutLinks: { type: array, items: { type: string }, description: The nodes that it reaches only through a third }
                  shards: { $ref: "#/components/schemas/Count" }
                  groups: { $ref: "#/components/schemas/Count" }
                  underReplicated: { $ref: "#/components/schemas/Count" }
                  short: { $ref: "#/components/schemas/Count" }
                  unreported: { $ref: "#/components/schemas/Count" }
                  changing: { $ref: "#/components/schemas/Count" }
                  secret:
                    type: object
                    description: How far a change of the cluster's secret has got
                    properties: { state: { enum: [one, both, mixed, apart, waiting] }, message: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/history:
    get:
      operationId: getClusterHistory
      summary: What the cluster has done and why, oldest first; 400 until an upgrade from 0.5.0 is finalized
      parameters:
        - { name: after, in: query, schema: { $ref: "#/components/schemas/Count" }, description: "An entry's `seq`, or 0 for the oldest that is kept. Without it, the newest are given" }
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, default: 100 }, description: "At most 1,000 are given" }
      responses:
        "200":
          description: A page of the last 10,000 entries
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        seq: { $ref: "#/components/schemas/Count" }
                        at: { type: integer, format: int64, description: Milliseconds since 1970 }
                        kind: { enum: [handover, move, split, leader, joined, restarted, down, back, stalled, retired] }
                        reason:
                          enum: [loss, stuck, retirement, control, return, surplus, disk, waiting, overload, size, growth, zone, team, join, share, election, stop, null]
                        shard: { type: [string, "null"], description: "A shard's number, or `control`" }
                        node: { type: [string, "null"], description: "The node that it happened to, or the shard's leader" }
                        from: { type: array, items: { type: string }, description: The stores that lose the leadership or a copy }
                        to: { type: array, items: { type: string }, description: The stores that gain it }
                        what: { type: string, description: "In words, as in `shard 3 is split`" }
                        why: { type: [string, "null"], description: The reason in words }
                  next: { type: [integer, "null"], format: int64, description: "The `after` of the next page" }
                  last: { type: integer, format: int64, description: "The newest entry's `seq`, or 0" }
        default: { $ref: "#/components/responses/Error" }

  /v1/issuers:
    get:
      operationId: listIssuers
      summary: The identity providers, with one item for each audience
      responses:
        "200":
          description: All of them
          content:
            application/json:
              schema:
                type: object
                properties:
                  issuers: { type: array, items: { $ref: "#/components/schemas/Issuer" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: addIssuer
      summary: Take a provider's tokens for one audience, or change what they allow
      parameters: [$ref: "#/components/parameters/key"]
      description: See `sign-in.md`. It gets 400 if a new provider's keys cannot be fetched, and until an upgrade from 0.5.0 is finalized.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/IssuerTerms" } } }
      responses:
        "200":
          description: It is stored
          content: { application/json: { schema: { $ref: "#/components/schemas/Issuer" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeIssuer
      summary: Refuse a provider's tokens
      parameters:
        - $ref: "#/components/parameters/key"
        - { name: url, in: query, required: true, schema: { type: string } }
        - { name: audience, in: query, schema: { type: string }, description: "Without it, all are removed" }
      responses:
        "200":
          description: With the number of audiences that this request has removed
          content: { application/json: { schema: { type: object, properties: { removed: { $ref: "#/components/schemas/Count" } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/nodes/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    delete:
      operationId: retireNode
      summary: Drain a node and retire it; repeat until the answer is 200
      description: >-
        Gives `{ name, status }`, which is `draining` and then `retired`. 409 if the cluster needs the node, or waits for it.
      responses:
        "200": { $ref: "#/components/responses/Object" }
        "202": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/init:
    post:
      operationId: initCluster
      summary: Found the cluster, once, if every seed is empty
      description: >-
        Gives `{ status: "founded" }`. 503 while a seed is silent, 409 if one is not empty, and 400 if their lists of seeds differ.
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/cluster/finalize:
    post:
      operationId: finalizeCluster
      summary: End a rolling upgrade, and give the cluster's `version`; 409 if a node is down or has the earlier release
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/cluster/resume:
    post:
      operationId: resumeCluster
      summary: List the groups that wait for stores which stay away, or let them go on without those
      description: >-
        Gives `{ groups: [{ group, survivors, silent }], fenced, revision }`. With `noDiskWasRestored` the groups go on, and those
        stores are fenced; retire them afterwards. 409 if a group could not go on safely.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [without]
              additionalProperties: false
              properties: { without: { type: array, items: { type: string } }, noDiskWasRestored: { type: boolean }, revision: { type: string } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/cluster/recover:
    post:
      operationId: recoverCluster
      summary: List the groups that have lost their majority, or let their survivors take them over
      description: >-
        Gives `{ groups: [{ group, survivors, silent }], fenced, revision }`. With `acceptDataLoss`, those with survivors and no
        silent member are taken over. `fenced` names the stores that the survivors fence as they go on.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lost]
              additionalProperties: false
              properties: { lost: { type: array, items: { type: string } }, acceptDataLoss: { type: boolean }, revision: { type: string } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/cluster/give-up:
    post:
      operationId: giveUpShards
      summary: List those of the shards that have no copy left, or let them begin again empty
      description: >-
        Gives `{ groups: [{ group, survivors, silent }], fenced, revision }`. A shard is named by its number, as in `"4"`. With
        `acceptDataLoss` they are given up; repeat it until it lists none. 409 if a store may have a copy, or the control
        group has no leader.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shards, lost]
              additionalProperties: false
              properties: { shards: { type: array, items: { type: string } }, lost: { type: array, items: { type: string } }, acceptDataLoss: { type: boolean }, revision: { type: string } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/backup:
    description: For `tidewell backup` of the same version, like the next seven paths. Their encoding may change.
    post:
      operationId: cutBackup
      summary: Pin one state of all shards, and give a cursor for each
      responses: &rows
        "200": { description: Binary, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/backup/rows:
    post:
      operationId: readBackupRows
      summary: The page of rows at a cursor
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: *rows

  /v1/backup/renew:
    post:
      operationId: renewBackup
      summary: Keep the snapshots of a cursor's store from lapsing
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: *rows

  /v1/backup/follow:
    post:
      operationId: cutFollowedBackup
      summary: Pin one state of all shards, and give its place in each one's log
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: *rows

  /v1/backup/entries:
    post:
      operationId: readBackupEntries
      summary: A page of one copy's log
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: *rows

  /v1/backup/saved:
    post:
      operationId: endBackup
      summary: Say that a cut is saved, which frees its snapshots and the logs before it
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: *rows

  /v1/restore:
    get:
      operationId: countSpacesInTheWay
      summary: How many spaces stand in the way of a restore
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }
    post:
      operationId: restoreRows
      summary: Take a step of a restore in some spaces
      parameters: [$ref: "#/components/parameters/tenant"]
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/restore/begin:
    post:
      operationId: beginRestore
      summary: Make the seqs of all new spaces leap, and then count the spaces in the way
      requestBody: { description: The manifest's `givenUp`, content: { application/json: { schema: { type: array } } } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/restore/settings:
    post:
      operationId: restoreSettings
      summary: Take the releases in force, feeds and issuers of a backup's cluster
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: { "200": { description: Done }, default: { $ref: "#/components/responses/Error" } }

  /v1/prefixes:
    get:
      operationId: listPrefixes
      summary: The prefixes that have or had releases or secrets
      responses:
        "200":
          description: All of them
          content:
            application/json:
              schema:
                type: object
                required: [prefixes]
                properties:
                  prefixes:
                    type: array
                    items:
                      type: object
                      required: [prefix, inForce, secrets]
                      properties:
                        prefix: { type: string }
                        inForce: { type: array, items: { type: object, properties: { release: { $ref: "#/components/schemas/Count" }, percent: { type: number } } } }
                        secrets: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/releases:
    get:
      operationId: listReleases
      summary: A prefix's releases, newest first, with their spaces and failures
      parameters: [$ref: "#/components/parameters/spacePrefix"]
      responses:
        "200":
          description: The rollout has ended once `moving` is 0
          content:
            application/json:
              schema:
                type: object
                required: [prefix, releases, others, moving, refused, refusals, patchedSpaces, secrets]
                properties:
                  prefix: { type: string }
                  releases:
                    type: array
                    items:
                      type: object
                      required: [release, createdAt, percent, spaces, patched, failures, programs]
                      properties:
                        release: { $ref: "#/components/schemas/Count" }
                        createdAt: { type: integer, format: int64, description: "Milliseconds since 1970, or 0 if lost" }
                        percent: { type: number, description: The part of the spaces for which it is in force }
                        spaces: { $ref: "#/components/schemas/Count" }
                        patched: { type: integer, format: int64, description: Further spaces that have replaced or removed one of its programs }
                        failures: { type: integer, format: int64, description: "Those that spaces got while they had it, and still have" }
                        programs: { type: object, additionalProperties: { type: string }, description: The hash of each source }
                  others: { type: integer, format: int64, description: The spaces that have none of them }
                  moving: { $ref: "#/components/schemas/Count" }
                  refused: { $ref: "#/components/schemas/Count" }
                  refusals: { type: array, maxItems: 20, items: { $ref: "#/components/schemas/RefusingSpace" } }
                  patchedSpaces: { type: array, maxItems: 20, items: { type: string } }
                  secrets: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: release
      summary: Put programs in force for the spaces under a prefix; a repeat makes no second release
      parameters: [$ref: "#/components/parameters/key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix, programs]
              properties:
                prefix: { type: string }
                programs: { type: object, additionalProperties: { $ref: "#/components/schemas/ProjectProgram" } }
                percent: { type: number, minimum: 0.01, maximum: 100 }
                dryRun: { type: boolean }
                after: { type: string, description: "The `next` of a dry run's page before" }
      responses: { "200": { $ref: "#/components/responses/Released" }, default: { $ref: "#/components/responses/Error" } }
    delete:
      operationId: endReleases
      summary: Put no release in force under a prefix; its spaces keep their programs
      parameters: [$ref: "#/components/parameters/spacePrefix", $ref: "#/components/parameters/key"]
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/releases/rollback:
    post:
      operationId: rollBack
      summary: Put one of a prefix's last 100 releases in force for all its spaces
      parameters: [$ref: "#/components/parameters/key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix, to]
              properties:
                prefix: { type: string }
                to: { $ref: "#/components/schemas/Count" }
                dryRun: { type: boolean }
                after: { type: string, description: "The `next` of a dry run's page before" }
      responses: { "200": { $ref: "#/components/responses/Released" }, default: { $ref: "#/components/responses/Error" } }

  /v1/secrets/{name}:
    parameters: [$ref: "#/components/parameters/name", $ref: "#/components/parameters/spacePrefix", $ref: "#/components/parameters/key"]
    put:
      operationId: putPrefixSecret
      summary: Store a secret for every space under a prefix that has none of this name
      requestBody: { required: true, content: { application/json: { schema: { type: string } } } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }
    delete: { operationId: deletePrefixSecret, summary: Delete a prefix's secret, responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } } }

  /v1/uploads/{hash}:
    put:
      operationId: addPart
      summary: Add at most 1 MiB to a body that is too large for a proxy
      description: Needs the right `deploy`. One request with the header `Tidewell-Upload`, whose value is the hash, then has that body.
      parameters:
        - { name: hash, in: path, required: true, description: BLAKE3 of the whole body, schema: { type: string, pattern: "^[0-9a-f]{64}$" } }
        - { name: offset, in: query, schema: { type: integer, format: int64, minimum: 0, default: 0 } }
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }

  /v1/faults:
    post:
      operationId: injectFault
      summary: Inject a fault, on nodes with --allow-faults
      description: >-
        For the admin, and without an idempotency key. A `load` fault applies to executors' loads of the ids under `prefix`,
        from the reply on. With `delay` they take `ms` longer. With `flaky` they fail as in an outage for `ms`, and events
        wait. With `fail` no copy can read them, and events fail with `load_failed`. What is cached stays so until an
        `evict`, which moves the space's lease and drops its cache.
        `age` is for benchmarks, and cannot be undone. It makes the space's shard at least `ms` old, which expires real keys
        and outcomes too. It adds those of so many invented `events`, and records one effect to and from each of so many
        `partners`, which are named by `prefix` and a number from 0. Each partner needs the same fault. Both counts go up to 65,535.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind, space]
              properties:
                kind: { enum: [load, evict, age] }
                space: { $ref: "#/components/schemas/Name" }
                prefix: { type: string }
                mode: { enum: [delay, flaky, fail] }
                events: { $ref: "#/components/schemas/Count" }
                partners: { $ref: "#/components/schemas/Count" }
                ms: { $ref: "#/components/schemas/Count" }
      responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } }
    delete: { operationId: clearFaults, summary: End all injected faults, responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } } }

  /healthz:
    get: { operationId: health, summary: "Whether the process runs, and its version", security: [], responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } } }
  /readyz:
    get: { operationId: readiness, summary: Whether the node should get requests, security: [], responses: { "200": { $ref: "#/components/responses/Object" }, default: { $ref: "#/components/responses/Error" } } }
  /console:
    get:
      operationId: console
      summary: The console's page
      security: []
      responses: { "200": { description: The page, content: { text/html: { schema: { type: string } } } } }
  /console/{file}:
    parameters: [{ name: file, in: path, required: true, schema: { type: string } }]
    get:
      operationId: consoleFile
      summary: A script, style sheet or image of the console
      security: []
      responses: { "200": { description: The file, content: { "*/*": { schema: { type: string } } } }, default: { $ref: "#/components/responses/Error" } }
  /v1/cluster/traffic:
    get:
      operationId: getTraffic
      summary: All nodes' traffic and troubles in the last 15 minutes, and which do not answer. It needs no majority
      parameters: [{ name: node, in: query, description: Only this node's, schema: { type: string } }]
      responses:
        "200":
          description: The sum over the nodes that have answered
          content:
            application/json:
              schema:
                type: object
                required: [node, nodes, unreachable, unasked, at, stepMs, boundsMs, steps, troubles]
                properties:
                  node: { type: [string, "null"], description: The node that has asked the others. Null while it joins }
                  nodes: { type: integer, format: int64 }
                  unreachable: { type: array, items: { type: string }, description: They gave no answer within 1.5 s }
                  unasked: { type: array, items: { type: string }, description: No node was found to pass the question on to them }
                  at: { type: integer, format: int64, description: When the nodes were asked. The newest step has ended up to one step before }
                  troubles:
                    type: array
                    description: When a node was slow, and why. The newest comes first
                    items:
                      type: object
                      required: [node, kind, from, to, worst, event]
                      properties:
                        node: { type: [string, "null"] }
                        kind: { type: string, enum: [requests, errors, event, start, pause, disk, compaction, stolen, cores, queue, overload, leaderless, cut_link, timers] }
                        from: { type: integer, format: int64 }
                        to: { type: integer, format: int64 }
                        worst: { type: integer, format: int64, description: In the kind's own unit }
                        event: { type: [string, "null"], description: The id of the slowest }
                  stepMs: { type: integer, format: int64 }
                  boundsMs: { type: array, items: { type: number }, description: Where each bucket of `latencies` ends. One more has no end }
                  steps:
                    type: array
                    description: The newest comes first
                    items:
                      type: object
                      required: [requests, errors, events, cpuMs, latencies, nodes]
                      properties:
                        nodes: { type: integer, format: int64, description: How many it is the sum of }
                        requests: { type: integer, format: int64, description: Without those for monitoring }
                        errors: { type: integer, format: int64, description: Requests that got 429 or a 5xx }
                        events: { type: integer, format: int64, description: Events that their handlers completed or rejected }
                        cpuMs: { type: integer, format: int64 }
                        latencies: { type: array, items: { type: integer, format: int64 }, description: The requests in each bucket. A 429 is in none }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics
      responses:
        "200": { description: For Prometheus, content: { application/openmetrics-text: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: >
        A repeat with a later token of an identity provider may send the part between the first token's dots as
        `Tidewell-First-Claims`. It gets 401 if that token stands for another user or tenant.

  parameters:
    feedWait: { name: wait, in: query, description: "Seconds to wait for a change, if there is none", schema: { type: number } }
    feedPart: { name: part, in: query, description: "Only this share of the spaces, as in 2/4. A cursor keeps its part", schema: { type: string } }
    feedBytes: { name: bytes, in: query, description: "The page has about this size at most. The default and the most is 8 MiB", schema: { $ref: "#/components/schemas/Count" } }
    space: { name: space, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    program: { name: program, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    name: { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    id: { name: id, in: path, required: true, schema: { type: string, minLength: 1 } }
    key:
      name: Idempotency-Key
      in: header
      description: A repeat under the same key gets the first answer
      schema: { type: string, minLength: 1, maxLength: 256 }
    tenant:
      name: Tidewell-Tenant
      in: header
      description: With the admin token, the tenant that the request is for. Any other answers 409 `wrong_tenant`
      schema: { type: integer, format: int64, minimum: 0 }
    spacePrefix: { name: prefix, in: query, required: true, description: "What the spaces' names start with, which may be empty", schema: { type: string } }
    traceparent: { name: traceparent, in: header, description: "W3C Trace Context, with which a `tracestate` is passed on. One that is not valid is ignored", schema: { type: string } }
    ifMatch: { name: If-Match, in: header, schema: { type: string } }
    ifNoneMatch: { name: If-None-Match, in: header, schema: { type: string } }
    wait: { name: wait, in: query, description: Seconds to wait for the outcome, schema: { type: number, minimum: 0, maximum: 3600 } }
    after: { name: after, in: query, description: The `next` of the page before, schema: { type: string } }
    limit: { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 10000, default: 1000 } }

  schemas:
    Next: { description: "The next page's `after`, or null", oneOf: [{ type: string }, { type: integer, format: int64 }, { type: "null" }] }
    Count: { type: integer, format: int64, minimum: 0 }
    Name: { type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$" }
    IssuerTerms:
      type: object
      description: In `space`, `user` and `can`, `{NAME}` stands for the token's claim of that name
      required: [url, audience, space, can]
      properties:
        url: { type: string, description: "The provider's, which its tokens have as `iss`" }
        audience: { type: string, description: "What they have as `aud`" }
        space: { type: string }
        user: { type: string, default: "{sub}" }
        can: { type: array, items: { type: string }, description: "Rights, but not `deploy`" }
        claims: { type: array, items: { type: string }, description: Those that handlers and queries see }
        tenant: { type: integer, format: int64, minimum: 0, default: 0, description: "That of tokens without the claim `tidewell_tenant`" }
    Issuer:
      allOf:
        - $ref: "#/components/schemas/IssuerTerms"
        - type: object
          properties:
            keys:
              type: array
              items: { type: object, properties: { id: { type: [string, "null"] }, algorithm: { enum: [RS256, ES256, EdDSA] } } }
            trouble: { type: [string, "null"], description: "Why this node's last request for the keys failed, if it did" }
    ProjectProgram:
      description: It has a `source`, or a `sourceOf`, which names another program of the request
      type: object
      properties:
        source: { type: string }
        sourceOf: { type: string }
        config: {}
        acceptFrom: { type: array, items: { type: string } }
        can: { type: [array, "null"], items: { type: string }, maxItems: 256 }
        limits: { type: object, properties: { cpuMs: { type: integer, format: int64, minimum: 1, maximum: 1000 } } }
    StrandedWork:
      description: Pending work that would be left without its handler
      type: object
      required: [space, kind, program, stream, count]
      properties:
        space: { type: string }
        kind: { enum: [event, timer, reply] }
        program: { type: string }
        stream: { type: string }
        count: { $ref: "#/components/schemas/Count" }
    RefusingSpace: { type: object, required: [space, message], properties: { space: { type: string }, message: { type: string } } }
    Change:
      description: What an `onChange` handler gets
      type: object
      required: [id]
      properties:
        id: { type: string }
        before: {}
        after: {}
        merged: { type: boolean, description: "Present if it may stand for several runs, or for several states of a derived value" }
    Feed:
      type: object
      required: [name, prefix, keepMs]
      properties:
        name: { type: string }
        prefix: { type: string }
        keepMs: { $ref: "#/components/schemas/Count" }
    FeedChange:
      type: object
      description: >-
        A document that was written or deleted, or with `state` what it held at `seq`. With `reset` it has no document:
        forget those of its `space`, or without one all that the cursor has given. Their state follows.
      properties:
        space: { type: string }
        tenant: { $ref: "#/components/schemas/Count" }
        seq: { $ref: "#/components/schemas/Count" }
        id: { type: string }
        value: { description: Any JSON. Null if it is deleted }
        deleted: { type: boolean }
        user: { type: [string, "null"] }
        state: { type: boolean }
        reset: { type: boolean }
    Cause:
      description: What has led to an event, as far as that is known
      type: object
      required: [root]
      properties: { parent: { type: string }, root: { type: string }, user: { type: string }, traceparent: { type: string } }
    Error:
      type: object
      required: [code, message, retryable]
      properties:
        code: { type: string }
        message: { type: string }
        retryable: { type: boolean }
        kept: { type: boolean, description: "The refusal is stored under the request's key, so no copy of the request has taken effect, or ever will" }
        stack: { type: string }
        reason: { type: string }
        data: {}
        line: { $ref: "#/components/schemas/Count" }
        column: { $ref: "#/components/schemas/Count" }
        cause: { type: object, description: "Of a `derived_error`, the value's own error" }
        file: { type: string, description: Of a compile error in a source with a source map }
    Program:
      type: object
      required: [name, code, config, acceptFrom, streams, derived, onChange]
      properties:
        name: { type: string }
        code: { type: string }
        config: {}
        acceptFrom: { type: array, items: { type: string } }
        can: { type: array, items: { type: string } }
        limits: *limits
        paused: { type: boolean }
        streams: { type: array, items: { type: string } }
        derived: { type: array, items: { type: string } }
        onChange: { type: array, items: { type: string } }
        queries: { type: array, items: { type: string } }
        hooks: { type: array, items: { type: object } }
        schedules:
          type: array
          items:
            type: object
            required: [stream, cron, timeZone]
            properties: { stream: { type: string }, cron: { type: string }, timeZone: { type: string } }
        indexes:
          type: array
          items: { type: object, required: [name, prefix], properties: { name: { type: string }, prefix: { type: string }, version: { type: string } } }
        source: { type: string }
        annotation: { type: string }
        own: { type: array, items: { type: string }, description: "Which of `config`, `acceptFrom`, `can` and `limits` the space has set over those of a release or project" }
        previous: { type: object, required: [code, config], properties: { code: { type: string }, config: {} } }

  responses:
    FeedPage:
      description: The page, which begins with `next` and `more`. A commit's changes are adjacent, in one page, and have the same `space` and `seq`
      content:
        application/json:
          schema:
            type: object
            required: [changes, next, more]
            properties:
              changes: { type: array, items: { $ref: "#/components/schemas/FeedChange" } }
              next: { type: string }
              more: { type: boolean, description: False once all that was committed before the request has been given }
    Released:
      description: "`prefix`, `release` and `percent`, or the other fields for a dry run's page of 5,000 spaces"
      content:
        application/json:
          schema:
            type: object
            properties:
              prefix: { type: string }
              release: { $ref: "#/components/schemas/Count" }
              percent: { type: number }
              spaces: { $ref: "#/components/schemas/Count" }
              picked: { type: integer, format: int64, description: The spaces that it would be for }
              stranded: { type: array, items: { $ref: "#/components/schemas/StrandedWork" } }
              refusals: { type: array, items: { $ref: "#/components/schemas/RefusingSpace" } }
              partial: { type: array, items: { type: string }, description: The spaces that have more pending work than was looked at }
              next: { type: [string, "null"] }
    Object: { description: A JSON object, content: { application/json: { schema: { type: object } } } }
    Error:
      description: An error. 429, 503, a full space's 413 and a keyed write's 500, or its 401 for an invalid or expired token, are retryable, and leave open whether the request took effect
      content: { application/json: { schema: { type: object, required: [error], properties: { error: { $ref: "#/components/schemas/Error" } } } } }
    Committed:
      description: The seq of the commit
      content: { application/json: { schema: { type: object, required: [seq], properties: { seq: { $ref: "#/components/schemas/Count" } } } } }
    Cleared:
      description: Pass `next` as `after`, under a new key, until it is null. Those that were skipped stay listed.
      content:
        application/json:
          schema:
            type: object
            required: [seq, done, skipped, next]
            properties:
              seq: { type: integer, format: int64 }
              done: { $ref: "#/components/schemas/Count" }
              skipped: { $ref: "#/components/schemas/Count" }
              next: { type: [string, "null"] }
    Deployed:
      description: The source's hash, and the seq of the commit
      content:
        application/json: { schema: { type: object, required: [code, seq], properties: { code: { type: string }, seq: { $ref: "#/components/schemas/Count" } } } }
    Event:
      description: An event that is accepted, done or failed
      content:
        application/json:
          schema:
            type: object
            required: [id, seq, status]
            properties:
              id: { type: string }
              seq: { $ref: "#/components/schemas/Count" }
              status: { enum: [accepted, done, failed] }
              result: {}
              commitSeq: { $ref: "#/components/schemas/Count" }
              error: { $ref: "#/components/schemas/Error" }
              cause: { $ref: "#/components/schemas/Cause", description: Only in a look-up by id of an event that has one }
    Documents:
      description: Documents at one seq. An absent one has version 0 and no value
      content:
        application/json:
          schema:
            type: object
            required: [seq, docs]
            properties:
              seq: { $ref: "#/components/schemas/Count" }
              next: { $ref: "#/components/schemas/Next" }
              snapshot: { type: string, description: For the next page of the same state }
              docs:
                type: array
                items:
                  type: object
                  required: [id, version]
                  properties: { id: { type: string }, version: { $ref: "#/components/schemas/Count" }, value: {}, error: { $ref: "#/components/schemas/Error" } }
