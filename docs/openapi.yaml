openapi: 3.1.0
info:
  title: Semel
  version: 2.0.0-SNAPSHOT
  description: >-
    The API that every node serves, over HTTP/1.1 and HTTP/2. Any node takes any request, and
    forwards it to the primary that it concerns. Tokens are needed only in a cluster with a
    [security] table. The client token is accepted wherever the monitor token is, and the operator
    token everywhere. A named token needs the right that an operation lists: run or query for an
    application's, and admin where only the operator token is listed.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7001
security:
  - clientToken: []
tags:
  - name: Outbox
  - name: Applications
  - name: Routing
  - name: Records
  - name: Effects
  - name: Node

paths:
  /v1/apps/outbox/{key}/transact:
    post:
      operationId: transact
      tags: [Outbox]
      summary: Change a key's records and emit effects, once and in one step
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        content:
          application/json: { schema: { $ref: "#/components/schemas/Transact" } }
      responses:
        "200":
          description: It has committed.
          content:
            application/json: { schema: { $ref: "#/components/schemas/VersionAnswer" } }
        "202":
          description: It has committed, but its effects had not all closed in time.
          content:
            application/json: { schema: { $ref: "#/components/schemas/VersionAnswer" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/apps/outbox/{key}/version:
    get:
      operationId: version
      tags: [Outbox]
      summary: A key's version
      parameters:
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: A linearizable read.
          content:
            application/json: { schema: { $ref: "#/components/schemas/VersionAnswer" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/apps/outbox/{key}/record:
    get:
      operationId: record
      tags: [Outbox]
      summary: One record, or 404
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: name, in: query, required: true, schema: { type: string, minLength: 1, maxLength: 64 } }
      responses:
        "200":
          description: A linearizable read.
          content:
            application/json: { schema: { $ref: "#/components/schemas/RecordAnswer" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/apps/outbox/{key}/records:
    get:
      operationId: records
      tags: [Outbox]
      summary: A page of a key's records, by name
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: prefix, in: query, description: What the names start with., schema: { type: string } }
        - { name: after, in: query, description: The last name of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: A linearizable read. A page of large records is shorter than the limit.
          content:
            application/json: { schema: { $ref: "#/components/schemas/RecordsAnswer" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/apps/outbox/{key}/outcome:
    get:
      operationId: outcome
      tags: [Outbox]
      summary: What became of a named effect
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: name, in: query, required: true, schema: { type: string, minLength: 1, maxLength: 64 } }
      responses:
        "200":
          description: A linearizable read.
          content:
            application/json: { schema: { $ref: "#/components/schemas/OutcomeAnswer" } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/webhooks/{name}:
    post:
      servers:
        - { url: "http://127.0.0.1:7201", description: A node's port for webhooks. }
      operationId: webhook
      tags: [Applications]
      summary: Run a provider's event once, as the cluster file says
      security: []
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      requestBody:
        description: The event, signed by the webhook's scheme.
        content:
          application/json: { schema: {} }
      responses:
        "200":
          description: It has committed, or no route takes it. After any other answer, send it again.
          content:
            application/json:
              schema:
                type: object
                properties: { result: { type: string, enum: [taken, repeated, ignored] } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/apps/{app}/{key}/{name}:
    parameters:
      - { name: app, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/Key"
      - name: name
        in: path
        required: true
        description: The command or query.
        schema: { type: string }
    post:
      operationId: command
      tags: [Applications]
      summary: Run a command once
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: The command's input, at most 256 KiB of UTF-8. An empty body stands for {}.
        content:
          application/json: { schema: {} }
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "202":
          description: The command has committed, but its effects had not all closed in time.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Answer" } }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: query
      tags: [Applications]
      summary: Read, linearizably
      parameters:
        - name: parameters
          in: query
          description: Whatever the query takes.
          style: form
          explode: true
          schema: { type: object, additionalProperties: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/routing:
    get:
      operationId: routing
      tags: [Routing]
      summary: The nodes, and which of them hold each group
      responses:
        "200":
          description: This node's view of the cluster map.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Routing" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/routing/{group}:
    get:
      operationId: primary
      tags: [Routing]
      summary: The node that this one takes for a group's primary
      security: []
      parameters: [{ $ref: "#/components/parameters/Group" }]
      responses:
        "200":
          description: A hint, which may be out of date. Null if this node knows of no primary.
          content:
            application/json:
              schema:
                type: object
                required: [primary]
                properties: { primary: { type: [integer, "null"] } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/keys/{app}/{key}:
    get:
      operationId: showKey
      tags: [Records]
      summary: A key's records, open effects, timers and open messages
      description: The parameters page through its records. Each list is a linearizable read of its own.
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters: &ofKey
        - { name: app, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Key"
        - { name: prefix, in: query, description: What the names start with., schema: { type: string } }
        - { name: after, in: query, description: The last name of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: A key that nobody has used has four empty lists.
          content:
            application/json:
              schema:
                type: object
                required: [app, key, group, records, effects, timers, messages, more]
                properties:
                  app: { type: string }
                  key: { type: string }
                  group: { type: integer }
                  records: { type: array, items: { $ref: "#/components/schemas/ShownRecord" } }
                  effects: { type: array, items: { $ref: "#/components/schemas/Effect" } }
                  timers: { type: array, items: { type: object }, description: As in a group's list. }
                  messages: { type: array, items: { type: object }, description: "Those that it has sent, as in a group's list." }
                  more: { type: array, items: { type: string }, description: The names of the lists that may have been cut short. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/{app}/{key}/records:
    get:
      operationId: listRecords
      tags: [Records]
      summary: A page of a key's records, by name
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters: *ofKey
      responses:
        "200":
          description: A linearizable read.
          content:
            application/json:
              schema:
                type: object
                required: [records, more]
                properties:
                  records: { type: array, items: { $ref: "#/components/schemas/ShownRecord" } }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/{app}/{key}/history:
    get:
      operationId: readHistory
      tags: [Records]
      summary: A page of a key's history, oldest first
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - { name: app, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Key"
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: A linearizable read. The last page has no `next`.
          content:
            application/json:
              schema:
                type: object
                required: [runs]
                properties:
                  next: { type: string }
                  runs:
                    type: array
                    items:
                      type: object
                      required: [at, ran, cause, did]
                      properties:
                        at: { type: string, format: date-time }
                        ran: { type: string, description: The command or the outcome handler. }
                        cause: { type: string, enum: [client, event, timer, message, succeeded, refused, withdrawn, unreadable] }
                        event: { type: string }
                        context: { type: string }
                        status: { type: integer }
                        answer: { type: string }
                        did: { type: array, items: { type: string }, description: Phrases for people. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/{app}/{key}/tracking:
    get:
      operationId: readTracking
      tags: [Records]
      summary: Whether a key has a history, and which states its application lists
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - { name: app, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: A query's answer, whose `result` has `history` and `lists`. An application that tracks nothing gives 404.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lists/{app}/groups/{group}:
    get:
      operationId: readListPart
      tags: [Records]
      summary: One group's entries of an application's lists, which a node merges
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - { name: app, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Group"
        - { name: prefix, in: query, schema: { type: string } }
        - { name: after, in: query, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: As a page of a key's records, each named `STATE/SINCE/KEY`.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lists/{app}/{state}:
    get:
      operationId: listKeys
      tags: [Records]
      summary: A page of the keys in a listed state, oldest first
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - { name: app, in: path, required: true, schema: { type: string } }
        - { name: state, in: path, required: true, schema: { type: string } }
        - { name: older-than, in: query, description: Such as 1h., schema: { type: string } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: Each group's part is a linearizable read. A state that the application does not list gets 404. Any page may be short, and only the last has no `next`.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  next: { type: string }
                  keys:
                    type: array
                    items:
                      type: object
                      required: [key, since]
                      properties:
                        key: { type: string }
                        since: { type: string, format: date-time }
        default: { $ref: "#/components/responses/Problem" }
  /v1/groups/{group}/changes:
    get:
      operationId: readChanges
      tags: [Records]
      summary: The next page of a group's feed
      description: A cursor that is too old, or from before a restore, gets 410. Start again without one.
      security: [{ feedToken: [] }, { operatorToken: [] }, { namedToken: [export] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: app, in: query, description: Only this application's records. Give the same one with every page., schema: { type: string } }
        - { name: after, in: query, description: "The cursor of the page before. Without one, the feed begins with a copy of all records.", schema: { type: string } }
      responses:
        "200":
          description: Lines of JSON, as export.md describes them. The last has the next `cursor` and the reader's `state`.
          content:
            application/x-ndjson: { schema: { type: string } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/groups/{group}/effects:
    get:
      operationId: listEffects
      tags: [Effects]
      summary: A group's open effects, pending outcomes and kept refusals
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: destination, in: query, schema: { type: string } }
        - { name: app, in: query, description: The application of the key., schema: { type: string } }
        - { name: key, in: query, description: "Only this key's, with their bodies.", schema: { type: string } }
        - name: stuck
          in: query
          description: Only those that are unknown, have failed, were refused or have a pending outcome.
          schema: { type: boolean, default: false }
        - name: after
          in: query
          description: The last ID of the page before.
          schema: { $ref: "#/components/schemas/EffectId" }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses: &effects
        "200": { $ref: "#/components/responses/Effects" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/effects/{id}:
    get:
      operationId: showEffect
      tags: [Effects]
      summary: One open effect, pending outcome or kept refusal
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters: [{ $ref: "#/components/parameters/Effect" }]
      responses: *effects
  /v1/effects/{id}/retry:
    post:
      operationId: retryEffect
      tags: [Effects]
      summary: End a back-off, or rerun a pending outcome
      description: It never sends an unknown effect, and answers 409 for one.
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters: [{ $ref: "#/components/parameters/Effect" }]
      responses: *effects
  /v1/effects/{id}/repeat:
    post:
      operationId: repeatEffect
      tags: [Effects]
      summary: Send an unknown effect again
      description: If the service did take it, it then happens twice.
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Effect"
        - $ref: "#/components/parameters/Repeats"
        - name: follow-ons
          in: query
          description: After a restore, says that no lost history had an outcome of it, so that what follows from it is not held.
          schema: { type: string, enum: [send] }
      responses: *effects
  /v1/effects/{id}/discard:
    post:
      operationId: discardEffect
      tags: [Effects]
      summary: Drop a pending outcome without running its handler, or forget a kept refusal
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Effect"
        - name: expect
          in: query
          required: true
          description: Its state as the operator saw it. In any other, the answer is 409.
          schema: { type: string, enum: [outcome-pending, refused] }
      responses: *effects
  /v1/effects/{id}/resolve:
    post:
      operationId: resolveEffect
      tags: [Effects]
      summary: Close an open effect as if its service had answered
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Effect"
        - { name: outcome, in: query, required: true, schema: { type: string, enum: [succeeded, refused] } }
        - name: status
          in: query
          description: The HTTP status that the outcome handler sees; by default 200 or 400.
          schema: { type: integer, minimum: 200, maximum: 599 }
        - name: expect
          in: query
          description: >-
            Its state as the operator saw it. In any other, the answer is 409. Without this, a success needs it
            to be unknown, and a refusal needs every attempt to have been turned away.
          schema: { type: string, enum: [waiting, backing-off, in-doubt, unknown] }
        - $ref: "#/components/parameters/Repeats"
        - $ref: "#/components/parameters/NoBody"
      requestBody:
        description: The response body that the outcome handler sees, at most 64 KiB.
        content:
          "*/*": { schema: {} }
      responses: *effects
  /v1/groups/{group}/destinations/{name}/pause:
    post:
      operationId: pauseDestination
      tags: [Effects]
      summary: Stop one group's calls to a destination
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters: &destination
        - $ref: "#/components/parameters/Group"
        - { name: name, in: path, required: true, schema: { type: string } }
      responses: *effects
  /v1/groups/{group}/destinations/{name}/resume:
    post:
      operationId: resumeDestination
      tags: [Effects]
      summary: End a pause; an alarm stays
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters: *destination
      responses: *effects
  /v1/groups/{group}/destinations/{name}/release:
    post:
      operationId: releaseDestination
      tags: [Effects]
      summary: The same as /v1/release, for one destination in one group
      security: [{ operatorToken: [] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/AddressesChecked"
        - $ref: "#/components/parameters/RetriesOver"
        - $ref: "#/components/parameters/WithoutReceivers"
      responses: *effects
  /v1/groups/{group}/archive/detach:
    post:
      operationId: detachArchive
      tags: [Effects]
      summary: Let effects go on without waiting for the archive
      description: >-
        They go on once the archive has recorded that it is incomplete. Until then the answer is 503.
      security: [{ operatorToken: [] }]
      parameters:
        - $ref: "#/components/parameters/Group"
      responses: *effects
  /v1/groups/{group}/archive/detach-noted:
    post:
      operationId: detachArchiveAsNoted
      tags: [Effects]
      summary: Let effects go on at once, because the cluster file says that the archive is incomplete
      description: First give that file a new `detached` line, as `semel backup detach` does.
      security: [{ operatorToken: [] }]
      parameters:
        - $ref: "#/components/parameters/Group"
      requestBody:
        content:
          text/plain:
            schema: { type: string, description: "The name in that line. One that an attach has ended gets 409." }
      responses: *effects
  /v1/groups/{group}/archive/attach:
    post:
      operationId: attachArchive
      tags: [Effects]
      summary: Make effects wait again, once the archive has caught up
      security: [{ operatorToken: [] }]
      parameters:
        - $ref: "#/components/parameters/Group"
      requestBody:
        content:
          text/plain:
            schema: { type: string, description: "The name in the cluster file's `detached` line, if it has one." }
      responses: *effects
  /v1/release:
    post:
      operationId: release
      tags: [Effects]
      summary: End the holds that a restore, a rollback or a restart has left; a pause and an alarm stay
      description: >-
        It is safe to repeat. After a restore the answer is 503 until every fenced receiver has confirmed
        that the archive was complete, and 409 if one has seen more. In a drill it is 409.
      security: [{ operatorToken: [] }]
      parameters:
        - { name: destination, in: query, description: Every one if absent., schema: { type: string } }
        - { name: groups, in: query, description: "Such as `3,17`. Every one if absent.", schema: { type: string } }
        - $ref: "#/components/parameters/AddressesChecked"
        - $ref: "#/components/parameters/RetriesOver"
        - $ref: "#/components/parameters/WithoutReceivers"
      responses:
        "200":
          description: The groups were asked. Those in `failures` may still be held.
          content:
            application/json:
              schema:
                type: object
                required: [groups, failures, stillStopped]
                properties:
                  groups: { type: array, items: { type: integer }, description: Those that were released. }
                  failures: { type: object, additionalProperties: { type: string }, description: Each other group's reason. }
                  stillStopped: { type: array, items: { type: string }, description: Destinations that are paused or halted. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/groups/{group}/release:
    post:
      operationId: releaseGroup
      tags: [Effects]
      summary: The same as /v1/release, for one group
      security: [{ operatorToken: [] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - $ref: "#/components/parameters/AddressesChecked"
        - $ref: "#/components/parameters/RetriesOver"
        - $ref: "#/components/parameters/WithoutReceivers"
      responses: *effects
  /v1/groups/{group}/destinations/{name}/clear-alarm:
    post:
      operationId: clearAlarm
      tags: [Effects]
      summary: Accept a halted destination's receiver as it is now
      description: Actions that its store has lost stay lost or happen twice. With no alarm, nothing changes.
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: name, in: path, required: true, schema: { type: string } }
        - name: alarm
          in: query
          required: true
          description: The alarm that the operator saw, or its beginning. If another stands, the answer is 409.
          schema: { type: string, minLength: 1 }
      responses: *effects

  /healthz:
    get:
      operationId: health
      tags: [Node]
      summary: Whether to send clients to this node
      security: []
      responses: &object
        "200": { $ref: "#/components/responses/Object" }
        default: { $ref: "#/components/responses/Problem" }
  /livez:
    get:
      operationId: live
      tags: [Node]
      summary: Whether the process answers
      security: []
      responses: *object
  /readyz:
    get:
      operationId: ready
      tags: [Node]
      summary: Whether this node has caught up and warmed up, so that another may stop
      security: []
      responses: *object
  /v1/status:
    get:
      operationId: status
      tags: [Node]
      summary: This node's state, replicas, backlogs and warnings
      security: [{ monitorToken: [] }]
      responses:
        "200":
          description: What this node says of itself. It is not a linearizable read.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Status" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/status:
    get:
      operationId: clusterStatus
      tags: [Node]
      summary: The whole cluster, as the status page shows it
      security: [{ monitorToken: [] }]
      responses:
        "200":
          description: What every node has told this one. It waits 3 s for a node that is silent.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, summary, advice, destinations, nodes, groups, stuckGroups, timers]
                properties:
                  cluster: { type: string }
                  summary: { type: string }
                  advice: { type: array, items: { type: string }, description: What needs an operator. }
                  destinations: { type: array, items: { type: object }, description: Each one's backlog in all groups. }
                  nodes: { type: array, items: { type: object } }
                  groups: { type: array, items: { type: object } }
                  stuckGroups: { type: array, items: { type: integer }, description: Those with stuck effects to list. }
                  timers: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Problem" }
  /metrics:
    get:
      operationId: metrics
      tags: [Node]
      summary: This node's metrics
      security: [{ monitorToken: [] }]
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain: { schema: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster:
    get:
      operationId: clusterMap
      tags: [Node]
      summary: The whole cluster map
      parameters:
        - { name: after, in: query, schema: { type: integer, default: 0 } }
      responses:
        "200": { $ref: "#/components/responses/Object" }
        "204": { description: This node has no map with a version above `after`. }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: proposeClusterMap
      tags: [Node]
      summary: Found the cluster, or change its map
      description: For `semel init` and `semel nodes`, which first check that the change is safe.
      security: [{ operatorToken: [] }]
      requestBody:
        required: true
        content:
          application/json: { schema: { type: object } }
      responses: *object
  /v1/deployment:
    get:
      operationId: getDeployment
      tags: [Node]
      summary: The latest deployment that this node knows to be committed
      security: [{ monitorToken: [] }]
      responses:
        "200":
          description: Its number is 0 if there is none. Only a node's or the operator's token gets settings.
          content:
            application/json:
              schema:
                type: object
                properties:
                  cluster: { type: string }
                  deployment: { $ref: "#/components/schemas/Deployment" }
                  loaded: { $ref: "#/components/schemas/Jars" }
                  given: { $ref: "#/components/schemas/JarSettings" }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: proposeDeployment
      tags: [Node]
      summary: Commit the next deployment, at the primary of the map's group
      description: The last step of `semel deploy`, once the nodes have stored and checked the jars. It must have settings if the present one has, and must have none while a group is below feature level 12.
      security: [{ operatorToken: [] }, { namedToken: [deploy] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Deployment" }
      responses:
        "200": { description: "It is committed, and every group will switch." }
        default: { $ref: "#/components/responses/Problem" }

  /v1/deployment/check:
    post:
      operationId: checkJars
      tags: [Node]
      summary: Have this node load jars that it has stored
      security: [{ operatorToken: [] }, { namedToken: [deploy] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Without settings, the node tries those of its cluster file.
              properties:
                jars: { $ref: "#/components/schemas/Jars" }
                settings: { $ref: "#/components/schemas/JarSettings" }
      responses:
        "200":
          description: The applications and outcome handlers that are in use and that these jars lack, the settings that the jars got, and those of the node's cluster file.
          content:
            application/json:
              schema:
                type: object
                properties:
                  dropped: { type: array, items: { type: string } }
                  given: { $ref: "#/components/schemas/JarSettings" }
                  listed: { $ref: "#/components/schemas/JarSettings" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/jars/{sha256}:
    parameters:
      - { name: sha256, in: path, required: true, schema: { type: string } }
      - { name: offset, in: query, required: true, schema: { type: integer } }
    get:
      operationId: getJarPart
      tags: [Node]
      summary: Up to 256 KiB of a jar
      security: [{ operatorToken: [] }, { nodeToken: [] }, { namedToken: [deploy] }]
      responses:
        "200": { description: The bytes from that offset on., content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: putJarPart
      tags: [Node]
      summary: Give this node the next 256 KiB of a jar
      security: [{ operatorToken: [] }, { namedToken: [deploy] }]
      parameters:
        - { name: bytes, in: query, required: true, description: The whole jar's size., schema: { type: integer } }
      requestBody: { content: { application/octet-stream: {} } }
      responses:
        "200":
          description: Whether the node now has the whole jar.
          content:
            application/json:
              schema: { type: object, properties: { stored: { type: boolean } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/liveness:
    get:
      operationId: getLiveness
      tags: [Node]
      summary: How long this node has not heard each of its peers
      description: Nodes ask each other, in order to decide which are dead.
      security: [{ monitorToken: [] }]
      responses:
        "200":
          description: The same as `liveness` in the node's status.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Problem" }

  /v1/event-filters:
    get:
      operationId: getEventFilters
      tags: [Node]
      summary: Which events this node's webhooks have routes for
      description: A node asks the others before it ignores an event.
      security: [{ operatorToken: [] }, { nodeToken: [] }]
      responses:
        "200":
          description: Under `webhooks`, each webhook's list of `field` and `values`.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/moved:
    post:
      operationId: announceAddresses
      tags: [Node]
      summary: Say that a node listens at a new HTTP address
      description: A node that has moved sends this. The primary of the map's group calls both addresses before it changes the map.
      security: [{ operatorToken: [] }, { nodeToken: [] }]
      requestBody:
        content:
          application/json:
            schema: { type: object, description: The `listens` of the node's status. }
      responses:
        "204": { description: The announcement was read. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/histories/{cluster}/witness:
    get:
      operationId: witnessForRestore
      tags: [Node]
      summary: Tell a restore which groups' logs on this node say that effects do not wait for the archive
      security: [{ operatorToken: [] }, { nodeToken: [] }]
      parameters:
        - { name: cluster, in: path, required: true, description: This node's cluster., schema: { type: string } }
        - { name: heard, in: query, description: "Nodes, separated by commas, whose groups need not be read.", schema: { type: string } }
      responses:
        "200":
          description: The `archive` of the node's status, with its `ungatedOps`.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Problem" }
  /v1/histories/{cluster}/drain:
    post:
      operationId: drainForTakeOver
      tags: [Node]
      summary: Make this node refuse commands and queries for 30 s, as a take-over does before its seal
      security: [{ operatorToken: [] }, { nodeToken: [] }]
      parameters:
        - { name: cluster, in: path, required: true, description: This node's cluster., schema: { type: string } }
      responses:
        "200":
          description: How far its uploads have come.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Problem" }
  /v1/histories/{cluster}/shut-out:
    post:
      operationId: shutOut
      tags: [Node]
      summary: Tell this node that a take-over has sealed its history, so that it serves nothing more
      security: [{ operatorToken: [] }, { nodeToken: [] }]
      parameters:
        - { name: cluster, in: path, required: true, description: This node's cluster., schema: { type: string } }
      responses:
        "204": { description: It has stopped serving. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/refresh:
    post:
      operationId: refreshClusterMap
      tags: [Node]
      summary: Give this node a committed map
      security: [{ operatorToken: [] }]
      requestBody:
        content:
          application/json:
            schema: { type: object, description: A map from /v1/cluster. }
      responses:
        "204": { description: The node will take the map if it is newer. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/groups/{group}/timers:
    get:
      operationId: listTimers
      tags: [Node]
      summary: A group's timers that wait for their time, soonest first
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: stuck, in: query, description: Those that are stuck instead., schema: { type: boolean } }
        - { name: app, in: query, description: The application of the key., schema: { type: string } }
        - { name: key, in: query, description: "Only this key's, stuck or not, by name.", schema: { type: string } }
        - { name: cursor, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses: &timers
        "200":
          description: The state of the group's timers, and those that were listed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Timers" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/groups/{group}/timers/pause:
    post:
      operationId: pauseTimers
      tags: [Node]
      summary: Let none of a group's timers fire
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Group"
      responses: *timers
  /v1/groups/{group}/timers/unschedule:
    post:
      operationId: unscheduleTimer
      tags: [Node]
      summary: Remove one timer, or give 404 if it has fired or never existed
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: app, in: query, required: true, schema: { type: string } }
        - { name: key, in: query, required: true, schema: { type: string } }
        - { name: name, in: query, required: true, schema: { type: string } }
      responses: *timers
  /v1/groups/{group}/timers/resume:
    post:
      operationId: resumeTimers
      tags: [Node]
      summary: Let a group's timers fire again, after a pause or a restore
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Group"
      responses: *timers
  /v1/groups/{group}/messages:
    get:
      operationId: listMessages
      tags: [Effects]
      summary: The open messages that a group has sent to other keys
      description: A page may be short, and only an empty one is the last.
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: app, in: query, description: The application of the key., schema: { type: string } }
        - { name: key, in: query, description: "Only this key's.", schema: { type: string } }
        - { name: state, in: query, schema: { type: string, enum: [waiting, stuck, outcome-pending, refused, unknown], default: waiting } }
        - { name: after, in: query, description: The last ID of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses: &messages
        "200":
          description: The messages that were listed, or the one that was changed as it was before.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Messages" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/messages/{id}/cancel:
    post:
      operationId: cancelMessage
      tags: [Effects]
      summary: Have a stuck message refused with 410, unless it has run
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Message"
      responses: *messages
  /v1/messages/{id}/discard:
    post:
      operationId: discardMessage
      tags: [Effects]
      summary: Drop a message's pending outcome, or forget its refusal
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Message"
        - { name: expect, in: query, required: true, schema: { type: string, enum: [outcome-pending, refused] } }
      responses: *messages
  /v1/messages/{id}/repeat:
    post:
      operationId: repeatMessage
      tags: [Effects]
      summary: Deliver an unknown message, at the risk that it runs twice
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Message"
      responses: *messages
  /v1/messages/{id}/resolve:
    post:
      operationId: resolveMessage
      tags: [Effects]
      summary: Close an unknown message as if its command had answered
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Message"
        - { name: outcome, in: query, required: true, schema: { type: string, enum: [succeeded, refused] } }
        - { name: status, in: query, schema: { type: integer, minimum: 200, maximum: 599 } }
        - $ref: "#/components/parameters/NoBody"
      requestBody:
        description: The reply that the outcome handler sees, at most 64 KiB.
        content:
          "*/*": { schema: {} }
      responses: *messages

  /v1/groups/{group}/bars:
    get:
      operationId: listBars
      tags: [Node]
      summary: The oldest 200 of a group's bars on handlers that could not be stopped
      description: The object's `bars` each have an `id`, a `handler`, a `key`, a `node` and `atMillis`.
      security: [{ operatorToken: [] }, { namedToken: [show] }]
      parameters:
        - $ref: "#/components/parameters/Group"
      responses: *object
  /v1/groups/{group}/bars/{bar}/lift:
    post:
      operationId: liftBar
      tags: [Node]
      summary: Let a barred handler run on its key again
      security: [{ operatorToken: [] }, { namedToken: [repair] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: bar, in: path, required: true, schema: { type: string } }
      responses: *object
  /v1/groups/{group}/bars/{bar}/run:
    post:
      operationId: reportRun
      tags: [Node]
      summary: Say whether the run that caused a bar has ended
      description: Used between nodes. The bar of a run that has ended lasts one more minute.
      security: [{ operatorToken: [] }, { nodeToken: [] }]
      parameters:
        - $ref: "#/components/parameters/Group"
        - { name: bar, in: path, required: true, schema: { type: string } }
        - { name: ended, in: query, required: true, schema: { type: boolean } }
      responses: *object

components:
  securitySchemes:
    monitorToken: { type: http, scheme: bearer }
    feedToken: { type: http, scheme: bearer }
    clientToken: { type: http, scheme: bearer }
    namedToken: { type: http, scheme: bearer }
    nodeToken: { type: http, scheme: bearer }
    operatorToken: { type: http, scheme: bearer }
  parameters:
    Key:
      name: key
      in: path
      required: true
      description: Whose records, such as a customer's. Any Unicode text, compared exactly.
      schema: { type: string, minLength: 1, maxLength: 1024 }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: >-
        A repeat with the same app, key and idempotency key gets the first answer. It has 1 to
        255 characters, and is the same key whether it is written bare or as a quoted string.
      schema: { type: string, pattern: '^([!-~]{1,255}|"([!#-\[\]-~]|\\["\\]){1,255}")$' }
    Wait:
      name: wait
      in: query
      description: Also wait for the command's effects, and for those that follow from them.
      schema: { type: string, enum: [settled] }
    Timeout:
      name: timeout
      in: query
      description: How long to wait for them, from 1ms to 60s. It is 10s if absent.
      schema: { type: string }
    AddressesChecked:
      { name: addresses-checked, in: query, description: Your word that the old cluster called no other url., schema: { type: boolean } }
    RetriesOver:
      { name: retries-over, in: query, description: Your word that no lost command will be sent again., schema: { type: boolean } }
    WithoutReceivers:
      { name: without-receivers, in: query, description: Go on without the word of receivers that are silent., schema: { type: boolean } }
    Group: { name: group, in: path, required: true, schema: { type: integer, minimum: 0 } }
    Effect: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/EffectId" } }
    Message: { name: id, in: path, required: true, schema: { type: string, pattern: "^m[0-9]+-[0-9]+-[0-9]+$" } }
    NoBody:
      name: body
      in: query
      description: Says that the answer is empty. A success with neither this nor a body gets 409 if a handler may read it.
      schema: { type: string, enum: [none] }
    Repeats:
      name: repeats
      in: query
      description: The effect's `repeats` as the operator saw it. If it has changed, the answer is 409.
      schema: { type: integer, minimum: 0, default: 0 }
  responses:
    Answer:
      description: The application's answer, which has committed.
      headers:
        Semel-Repeated:
          description: Present if this is the stored answer to an earlier use of the idempotency key, perhaps by a forwarding node that tried twice.
          schema: { type: boolean }
      content:
        application/json: { schema: { $ref: "#/components/schemas/Answer" } }
    Effects:
      description: The effects that were listed, shown or changed; none for a change to a destination.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Effects" }
    Object:
      description: Done.
      content:
        application/json: { schema: { type: object } }
    Problem:
      description: An error, or the application's refusal (RFC 9457).
      content:
        application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } }
  schemas:
    Jars:
      type: array
      items:
        type: object
        required: [name, sha256, bytes]
        properties: { name: { type: string }, sha256: { type: string }, bytes: { type: integer } }
    JarSettings:
      type: object
      required: [applications]
      properties:
        applications:
          type: object
          description: Each application's values by name, with references to secrets as written.
          additionalProperties: { type: object, additionalProperties: { type: string } }
    Deployment:
      type: object
      required: [number, jars, previous, first]
      properties:
        number: { type: integer, format: int64 }
        jars: { $ref: "#/components/schemas/Jars" }
        previous: { $ref: "#/components/schemas/Jars" }
        first: { $ref: "#/components/schemas/Jars" }
        settings: { $ref: "#/components/schemas/JarSettings" }
        previousSettings: { $ref: "#/components/schemas/JarSettings" }
        firstSettings: { type: string, description: The digest of the first settings that were logged. }
    EffectId:
      type: string
      pattern: "^[0-9a-f]{12}-[0-9]+-[0-9]+-[0-9]+$"
      description: Cluster, group, destination number and sequence.
    Transact:
      type: object
      description: >-
        The input of the built-in application outbox's command transact. Names have up to 64 Unicode code
        points. It gets 413 if a transact that it schedules or sends would be over the limits of a run.
      properties:
        expectedVersion: { type: integer, format: int64 }
        put: { type: object, additionalProperties: true, description: "Records by name, each any JSON but null. Numbers are kept as written." }
        delete: { type: array, items: { type: string } }
        effects: { type: array, maxItems: 64, items: { $ref: "#/components/schemas/TransactEffect" } }
        schedule:
          type: object
          description: Timers by name. Each replaces the key's timer of that name.
          additionalProperties: { $ref: "#/components/schemas/TransactTimer" }
        unschedule: { type: array, items: { type: string } }
        cancel:
          type: array
          maxItems: 64
          description: >-
            Names of calls, even ones that still wait in a then or an otherwise. Each is withdrawn if it has
            certainly not acted, and otherwise goes on. Other names are ignored, as are calls emitted below
            feature level 6.
          items: { type: string }
        purge: { type: boolean, description: Erases all that the key had before this command. Its version goes on counting. }
    TransactTimer:
      type: object
      description: A transact that is checked now and runs later. If it then gets 409, it does nothing. Give either after or at.
      required: [transact]
      properties:
        after: { type: string, description: "A delay such as 250ms, 30s, 15m, 12h, 7d or PT1H30M." }
        at: { type: string, format: date-time }
        transact: { $ref: "#/components/schemas/Transact" }
    TransactEffect:
      type: object
      description: A call has a destination. A message to another key has a key and a transact instead.
      properties:
        key: { type: string }
        transact: { $ref: "#/components/schemas/Transact" }
        destination: { type: string }
        path: { type: string }
        method: { type: string, description: One that the destination lists in allow.methods. }
        headers:
          type: object
          maxProperties: 32
          description: By names that the destination lists in allow.headers. They are logged.
          additionalProperties: { type: string }
        fill:
          type: object
          maxProperties: 32
          description: >-
            Only for a named call in a then or an otherwise. For each place (path.NAME, headers.NAME,
            form.NAME or body.FIELD), the field of the answer before it that goes there. path.NAME replaces
            {NAME} in the path, and form.NAME is added to text as &NAME=value, both percent-encoded.
            body.FIELD takes any JSON, and "." is the whole answer. A field must end within the answer's
            first 64 KiB, and one call takes at most 4 KiB.
          additionalProperties: { type: string }
        body: { description: Sent as JSON. }
        text: { type: string, description: "Sent as it is, in place of body." }
        once:
          type: string
          minLength: 1
          maxLength: 255
          description: >-
            Names an action that this key emits only once. The transact gets 409 if the name is taken.
            A call in a then or an otherwise also needs a name, and is skipped with its followers if the
            action is taken by then. Its outcome's text says why.
        name: { type: string, description: "Keeps its outcome, and lets it be cancelled." }
        notAfter: { type: string, format: date-time, description: It is cancelled if it is still open after this time. }
        then: { type: array, items: { $ref: "#/components/schemas/TransactEffect" } }
        otherwise: { type: array, items: { $ref: "#/components/schemas/TransactEffect" } }
    MessageCounts:
      type: object
      properties:
        waiting: { type: integer, format: int64 }
        stuck: { type: integer, format: int64 }
        outcomePending: { type: integer, format: int64 }
        refused: { type: integer, format: int64 }
        unknown: { type: integer, format: int64 }
        oldestSeconds: { type: integer, format: int64, description: The age of the oldest command that has an open message. }
        receipts: { type: integer, format: int64, description: Answers that the group keeps until their senders have them. }
    Messages:
      type: object
      required: [counts, messages]
      properties:
        counts: { $ref: "#/components/schemas/MessageCounts" }
        messages:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              state: { type: string }
              app: { type: string }
              key: { type: string }
              targetApp: { type: string }
              targetKey: { type: string }
              command: { type: string }
              input: { type: string, description: The first KiB of its JSON. }
              ageSeconds: { type: integer, format: int64 }
              why: { type: string, description: What it waits for. }
    Position:
      type: object
      required: [group, view, op]
      properties:
        group: { type: integer }
        view: { type: integer, format: int64, description: The view in which the answer was given. }
        op: { type: integer, format: int64, description: The place in the group's log that it reflects. }
    Committed:
      allOf:
        - $ref: "#/components/schemas/Position"
        - type: object
          required: [effects]
          properties:
            effects:
              type: array
              description: Those that the command itself emitted.
              items: { $ref: "#/components/schemas/EffectId" }
    Answer:
      allOf:
        - $ref: "#/components/schemas/Committed"
        - type: object
          required: [result]
          properties:
            result: { description: What the handler returned. }
    VersionAnswer:
      allOf:
        - $ref: "#/components/schemas/Committed"
        - type: object
          required: [result]
          properties:
            result: { $ref: "#/components/schemas/KeyVersion" }
    RecordAnswer:
      allOf:
        - $ref: "#/components/schemas/Committed"
        - type: object
          required: [result]
          properties:
            result: { $ref: "#/components/schemas/KeyRecord" }
    RecordsAnswer:
      allOf:
        - $ref: "#/components/schemas/Committed"
        - type: object
          required: [result]
          properties:
            result:
              type: object
              required: [version, records, more]
              properties:
                version: { type: integer, format: int64 }
                records:
                  type: array
                  items: { type: object, required: [name, value], properties: { name: { type: string }, value: {} } }
                more: { type: boolean }
    Excerpt:
      type: object
      description: Bytes, as `text` if they are text, and otherwise as `base64`.
      required: [cut]
      additionalProperties: false
      properties:
        text: { type: string }
        base64: { type: string }
        cut: { type: boolean, description: Whether this is only their start. }
    ShownRecord:
      type: object
      required: [name, value]
      additionalProperties: false
      properties:
        name: { type: string }
        expires: { type: string, description: The earliest time at which it may expire. Absent if it is permanent. }
        value: { $ref: "#/components/schemas/Excerpt" }
    OutcomeAnswer:
      allOf:
        - $ref: "#/components/schemas/Committed"
        - type: object
          required: [result]
          properties:
            result: { $ref: "#/components/schemas/Outcome" }
    KeyVersion:
      type: object
      required: [version]
      additionalProperties: false
      properties:
        version: { type: integer, format: int64, description: "It starts at 0, and each transact adds one." }
    KeyRecord:
      type: object
      required: [version, value]
      additionalProperties: false
      properties:
        version: { type: integer, format: int64 }
        value: { description: The JSON that was put. }
    Outcome:
      type: object
      required: [state]
      additionalProperties: false
      properties:
        state: { type: string, enum: [pending, succeeded, refused, withdrawn, skipped] }
        status: { type: integer }
        body: { description: "The service's answer, if that is JSON." }
        text: { type: string, description: "The answer, if it is not." }
        base64: { type: string, description: "The answer's exact bytes, if they are not UTF-8." }
        truncated: { type: boolean, description: "The answer was cut at 64 KiB or could not be decoded, and so has no body." }
        headers: { type: object, additionalProperties: { type: string }, description: Those that its destination keeps. }
    Problem:
      type: object
      required: [type, code, title, status, detail, applied]
      additionalProperties: false
      properties:
        type: { type: string }
        code:
          type: string
          enum:
            [refused, malformed, unauthorized, forbidden, not-found, wrong-method, conflict, gone, purged, too-large,
             not-primary, key-reused, overloaded, handler-failed, internal, no-majority, not-ready]
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
        applied:
          type: string
          enum: ["no", "maybe"]
          description: Whether this attempt changed anything. It says nothing of earlier attempts.
        group: { type: integer, description: Only in a refusal. }
        view: { type: integer, format: int64, description: Only in a refusal. }
        op: { type: integer, format: int64, description: Only in a refusal. }
    Effect:
      type: object
      required: [id, destination, app, key, path, idempotencyKey, state, ageSeconds, attempts, repeats, mayHaveActed, detail, name, notAfter, cancelled, needsAnswer, repeatable]
      additionalProperties: false
      properties:
        id: { $ref: "#/components/schemas/EffectId" }
        destination: { type: string }
        app: { type: string }
        key: { type: string }
        path: { type: string }
        idempotencyKey: { type: string, description: As it is sent. Empty unless the destination takes keys. }
        state: { type: string, enum: [waiting, in-flight, backing-off, in-doubt, unknown, outcome-pending, refused, closed] }
        ageSeconds: { type: integer }
        attempts: { type: integer, description: "Those made by the present primary, and an estimate of earlier ones that the log shows." }
        repeats: { type: integer, description: How often an operator has had it sent again while it was unknown. }
        mayHaveActed: { type: boolean, description: False only if the service has certainly not done what it asks. }
        detail: { type: string, description: The last error or the reason for the wait. }
        name: { type: string, description: By which it can be cancelled. Empty if it has none. }
        notAfter: { type: string, description: Its deadline in ISO 8601. Empty if it has none. }
        cancelled: { type: boolean, description: "Whether it was cancelled, or its deadline has passed." }
        needsAnswer: { type: boolean, description: "Whether resolving it as succeeded needs a body, or body=none." }
        repeatable: { type: boolean, description: "False if it can never be repeated, since another call may have used its idempotency key." }
        bodies:
          type: object
          description: Only if this effect or its key was asked for. Credentials in them are replaced by asterisks.
          additionalProperties: false
          properties:
            shape:
              type: object
              description: What the call sets for itself. An empty method is its destination's.
              properties: { method: { type: string }, headers: { type: object, additionalProperties: { type: string } } }
            request: { $ref: "#/components/schemas/Excerpt" }
            status: { type: integer, description: "That of the service's last answer, if this primary has it." }
            answer: { $ref: "#/components/schemas/Excerpt" }
    Effects:
      allOf:
        - $ref: "#/components/schemas/Position"
        - type: object
          required: [effects]
          properties:
            effects: { type: array, items: { $ref: "#/components/schemas/Effect" } }
    Routing:
      type: object
      required: [cluster, version, nodes, groups]
      additionalProperties: false
      properties:
        cluster: { type: string }
        version: { type: integer, format: int64 }
        nodes:
          type: array
          items:
            type: object
            required: [id, url]
            properties: { id: { type: integer }, url: { type: string } }
        groups:
          type: array
          description: For each group its nodes, the preferred primary first.
          items: { type: array, items: { type: integer } }
        ancestors:
          type: array
          description: The clusters that restores have replaced by this one.
          items: { type: string }
    Status:
      type: object
      required: [node, state, disk, mapVersion, groupCount, nodeCount, nodes, groups, condition, counters, warnings]
      additionalProperties: false
      properties:
        node: { type: integer }
        version: { type: string, description: The version of Semel that the node runs. }
        state: { type: string, enum: [blank, starting, serving, stopping] }
        cluster: { type: string }
        disk: { type: string, description: The identity of its data folder. }
        listens: { $ref: "#/components/schemas/Node" }
        deployment: { $ref: "#/components/schemas/Deployment" }
        mapVersion: { type: integer, format: int64 }
        groupCount: { type: integer }
        nodeCount: { type: integer }
        nodes:
          type: array
          description: This node and those that share a group with it. /v1/cluster has all.
          items: { $ref: "#/components/schemas/Node" }
        groups:
          type: array
          description: Those that this node holds.
          items: { $ref: "#/components/schemas/Replica" }
        condition: { type: object, additionalProperties: true, description: What it tells its peers of its health. The fields may change with any release. }
        counters: { $ref: "#/components/schemas/Counters" }
        archive:
          type: object
          description: How the node's uploads fare.
          properties:
            url: { type: string, description: Absent if the node has no archive. }
            error: { type: string, description: Why the archive takes nothing from this node. }
            upkeepError: { type: string, description: Why the last checkpoint or pruning failed. }
            sealed: { type: boolean, description: Whether a restore has taken over. }
            lagMillis: { type: integer }
            groups:
              type: object
              description: How many of the groups led here are in each state.
              additionalProperties: { type: integer }
            uploadedBytes: { type: integer }
            uploadedObjects: { type: integer }
        warnings: { type: array, items: { type: string } }
        barredHandlers: { type: integer, description: Handlers that are barred on at least one key. }
        handlersBarredOnEveryKey: { type: integer }
        liveness: { type: object, description: "How long it has not heard each peer, and how many nodes are dead." }
    Node:
      type: object
      required: [id, http, peer, zone, state]
      additionalProperties: false
      properties:
        id: { type: integer }
        http: { type: string }
        peer: { type: string }
        zone: { type: string }
        state: { type: string, enum: [active, draining, leaving] }
    Replica:
      type: object
      required: [group, state, members, sound, op, commit]
      additionalProperties: false
      properties:
        group: { type: integer }
        state: { type: string, enum: [primary, backup, catching-up, recovering, view-change, waiting, copy, diverged, no-majority, non-voter] }
        primary: { type: integer }
        view: { type: integer, format: int64, description: Only at the primary. }
        members: { type: array, items: { type: integer } }
        sound: { type: array, items: { type: integer }, description: The members that are up with their data and are not known to lag. }
        op: { type: integer, format: int64 }
        commit: { type: integer, format: int64 }
        report: { $ref: "#/components/schemas/PrimaryReport" }
        divergence:
          type: object
          description: Only if the replica has stopped because a commit was lost.
          required: [op, olderNode, newerNode]
          properties:
            op: { type: integer, format: int64 }
            olderNode: { type: integer }
            newerNode: { type: integer }
    Timers:
      type: object
      required: [group, paused, pending, timers]
      additionalProperties: false
      properties:
        group: { type: integer }
        paused: { type: boolean }
        pending: { type: integer, format: int64, description: How many the group has in all. }
        next: { type: [string, "null"], description: "The cursor of the next page, if there may be one." }
        timers:
          type: array
          items:
            type: object
            required: [app, key, name, dueMillis, command, input, failures]
            additionalProperties: false
            properties:
              app: { type: string }
              key: { type: string }
              name: { type: string }
              dueMillis: { type: integer, format: int64 }
              command: { type: string }
              input: { type: string, description: The first KiB of the command's body. }
              failures: { type: integer }
              failure: { type: [string, "null"], description: "Why it is stuck, if it is." }
    PrimaryReport:
      type: object
      description: Only at the primary.
      required: [group, view, opened, commands, waitingRequests, pendingOutcomes, destinations]
      additionalProperties: false
      properties:
        group: { type: integer }
        view: { type: integer, format: int64 }
        opened: { type: boolean }
        commands: { type: integer, format: int64, description: Those run in this view. }
        waitingRequests: { type: integer }
        deployment: { type: integer, format: int64, description: "The deployment whose jars it runs, or 0." }
        featureLevel: { type: integer, description: "The group's." }
        pendingOutcomes: { type: integer, format: int64, description: Answers whose outcome handlers keep failing. }
        messages: { $ref: "#/components/schemas/MessageCounts" }
        destinations: { type: array, items: { $ref: "#/components/schemas/Backlog" } }
        barredKeys: { type: object, additionalProperties: { type: integer }, description: On how many keys each handler is barred. }
        timers:
          type: object
          additionalProperties: false
          properties:
            pending: { type: integer, format: int64 }
            stuck: { type: integer, format: int64 }
            lateMillis: { type: integer, format: int64, description: How long the first that is not stuck has been due. }
            pause: { type: string, enum: [NONE, OPERATOR, RESTORE] }
            clocksDisagree: { type: boolean }
            clockErrorMillis: { type: integer, format: int64, description: How far this node's clock is ahead of the agreed one. }
    Backlog:
      type: object
      description: One group's effects for one destination.
      required: [name, number, kind, open, inFlight, unknown, refused, inDoubt, oldestOpenSeconds, fencedView, paused, unreachable, rateLimited, undeclared, outdatedReceiver, lastError]
      additionalProperties: false
      properties:
        name: { type: string }
        number: { type: integer }
        kind: { type: string, enum: [FENCED, IDEMPOTENCY_KEY, AT_MOST_ONCE] }
        open: { type: integer, format: int64 }
        inFlight: { type: integer }
        unknown: { type: integer, format: int64 }
        refused: { type: integer, description: Refusals that are kept for an operator. }
        inDoubt: { type: integer, format: int64, description: Those that an earlier primary left open. }
        oldestOpenSeconds: { type: integer, format: int64 }
        fencedView: { type: integer, format: int64, description: "The view that the receiver has confirmed, or -1." }
        paused: { type: boolean }
        unreachable: { type: boolean }
        rateLimited: { type: boolean }
        alarm: { type: string, description: Why the destination is halted. }
        hold: { type: string, description: Why its calls are held until an operator releases them. }
        breaker: { type: string, description: Why its breaker is open. }
        undeclared: { type: boolean }
        outdatedReceiver: { type: boolean }
        lastError: { type: string }
    Counters:
      type: object
      required: [cpuMicros, rssBytes, peerBytesSent, peerFramesDropped, logBytes, diskBytes, viewChanges, handOvers]
      additionalProperties: false
      properties:
        cpuMicros: { type: integer, format: int64 }
        rssBytes: { type: integer, format: int64 }
        peerBytesSent: { type: integer, format: int64 }
        peerFramesDropped: { type: integer, format: int64 }
        logBytes: { type: integer, format: int64 }
        diskBytes: { type: integer, format: int64 }
        viewChanges: { type: integer, format: int64 }
        handOvers: { type: integer, format: int64 }
        commands: { type: integer, format: int64 }
        queries: { type: integer, format: int64 }
        effectsClosed: { type: integer, format: int64 }
        callsFailed: { type: integer, format: int64 }
        overloadRefusals: { type: integer, format: int64 }
        keyMapsPercent: { type: integer }
        groupsWithoutMaps: { type: integer }
