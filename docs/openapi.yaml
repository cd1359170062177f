openapi: 3.0.3
info:
  title: Tusker controller
  version: "1"
  description: >
    Bodies and replies are JSON objects. Only the leading controller answers; the others reply 503.
    A field or query parameter that an operation does not list, or that is repeated, gets 400 and changes nothing.

    Send every request that changes something with an `Idempotency-Key` header that has a new random value, and
    repeat it with the same value, on any controller, after a 503 or a lost reply. For at least an hour, the change
    is then made once, and each reply has the same password or schedule id. Without the header, a change may or may
    not have been saved after a 500 or a lost reply.
security:
  - token: []
paths:
  /v1/nodes:
    get:
      summary: List storage nodes, agents and gateways, and the `url` and `state` of the `etcd_members`
      description: A storage node's `incomplete_slice_database_count` counts the databases whose slices on it are not known to be complete.
      responses: &responses
        "200": {description: Done., content: {application/json: {schema: {type: object}}}}
        default: &error
          description: 400 for bad input, 401, 403 outside the token's scope, 404, 409 for a conflict with the current state, 500 or 503.
          content:
            application/json:
              schema:
                type: object
                properties:
                  error: {type: string}
                  is_in_progress: {type: boolean, description: With 503. The archive is still being read. Repeat the request with the same Idempotency-Key.}
    post:
      summary: Register a storage node
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name, zone, address]
              properties: {name: {type: string}, zone: {type: string}, address: {type: string}}
      responses: *responses
  /v1/leader:
    get:
      summary: Check whether this controller leads
      responses: *responses
  /v1/nodes/{name}:
    parameters: &name
      - {name: name, in: path, required: true, schema: {type: string}}
    patch:
      summary: Start or stop draining a node
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [is_draining], properties: {is_draining: {type: boolean}}}
      responses: *responses
    delete:
      summary: Forget a node that holds no database, and is not a running agent or gateway
      responses: *responses
  /v1/nodes/{name}/erasure:
    parameters: *name
    get:
      summary: Check that no database needs the copies of a storage node. It does while the reply has `waiting_for`.
      responses: *responses
  /v1/databases:
    get:
      summary: List the databases
      parameters:
        - {name: status, in: query, description: Also ask each compute for its status., schema: {type: boolean}}
      responses: *responses
    post:
      summary: Create a database. The reply's `url` has the password, which only a repeat with the same Idempotency-Key returns again.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                min_units: {type: integer}
                max_units: {type: integer}
                min_replicas: &replicas {type: integer, minimum: 0, maximum: 8, description: The first replica is the standby. The two counts must be equal.}
                max_replicas: *replicas
                hold_seconds: &hold {type: integer, minimum: 0, maximum: 300}
                cpu_percent: &cpu {type: integer, minimum: 20, maximum: 90}
                storage_quota_mib: &quota {type: integer, description: Zero means none.}
                archive_retention_seconds: &retention {type: integer, minimum: 0, description: Zero means no archive. A cluster without an archive refuses any other value.}
                isolation: {type: string, enum: [repeatable read, read committed, serializable]}
      responses: *responses
  /v1/databases/{name}:
    parameters: *name
    get:
      summary: Get the placement and the columns of tusker_status
      description: >
        `configured_min_units` and `configured_max_units` are the stored bounds, which the compute may not have yet. `schedule_risk` says why its host may not
        honor its schedules. `read_only_salt` is the salt of the read-only login, once every gateway supports it.
        `password_fingerprint` changes with the owner's password.
      responses: *responses
    patch:
      summary: Change the bounds and options of the size, or the storage quota
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {min_units: {type: integer}, max_units: {type: integer}, min_replicas: *replicas, max_replicas: *replicas, hold_seconds: *hold, cpu_percent: *cpu, storage_quota_mib: *quota, archive_retention_seconds: *retention}
      responses: *responses
    delete:
      summary: Drop the database. The name may be NAME.ID. The reply has its `id`, and `waiting_for` if its compute may still serve.
      parameters:
        - {name: purge, in: query, description: Delete the data as soon as it is archived., schema: {type: boolean}}
        - {name: accept_data_loss, in: query, description: With purge and a dropped NAME.ID. Do not wait for the archive., schema: {type: boolean}}
      responses: *responses
  /v1/databases/{name}/undrop:
    parameters: *name
    post:
      summary: Bring a dropped database back. The name may be NAME.ID. The reply has its `id`.
      responses: *responses
  /v1/databases/{name}/password:
    parameters: *name
    post:
      summary: Replace the password. The reply has the new `url`. While it has `waiting_for`, the old password may still work; repeat the request with the same key.
      responses: *responses
  /v1/databases/{name}/move:
    parameters: *name
    post:
      summary: Try once to move the database. Repeat the request while the reply has `waiting_for`; it then serves there.
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [host], properties: {host: {type: string}}}
      responses: *responses
  /v1/databases/{name}/rename:
    parameters: *name
    post:
      summary: Try once to rename the database. A reply with `waiting_for` means that nothing has changed.
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: {type: string}}}
      responses: *responses
  /v1/databases/{name}/clone:
    parameters: *name
    post:
      summary: Start a branch of the database, or with `full_copy` a copy. The reply has the `id` and the `url` of the new one.
      description: The body also takes the settings of a PATCH, which override those of the source. If a branch is impossible, the clone is a full copy, and the reply has `full_copy_reason`.
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: {type: string}, full_copy: {type: boolean}}}
      responses: *responses
  /v1/databases/{name}/restore:
    parameters: *name
    post:
      summary: Start restoring the database from the archive, under a new name. The name may be NAME.ID. Otherwise it is like a clone.
      description: The reply also has the `restored_time`, and `lacks_later_commits` if `latest` is known to end before the source did, or nothing proves that it has the last commit of a dropped source.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [time]
              properties:
                name: {type: string}
                time: {type: string, description: An RFC 3339 time or `latest`.}
                in_place: {type: boolean, description: "Replace the database instead. It excludes `name` and the settings, and the reply has no `url`."}
      responses: *responses
  /v1/databases/{name}/archive:
    parameters: *name
    get:
      summary: Get the `restorable` ranges, each with a `start_time` and an `end_time`, and the state of archiving
      description: The reply has `restorable_by_id` if NAME.ID restores other ranges than the name does.
      responses: *responses
  /v1/creations/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      summary: Get the `stage` of a new database that is being copied, and the `done_bytes` and `total_bytes` of that stage
      description: The stages are `copying pages` (for a branch `linking files`), `applying log`, `archiving` and `complete`. If the copy has failed, the reply is 409. A complete restore in place also has the `replaced_id`, and `waiting_for` if that database may still serve.
      responses: *responses
  /v1/databases/{name}/upgrade:
    parameters: *name
    post:
      summary: Try once to replace the compute, if its status has `is_outdated`. Repeat the request while the reply has `waiting_for`.
      responses: *responses
  /v1/databases/{name}/log:
    parameters: *name
    get:
      summary: Get the end of the compute's log, as `text`, and its `host`
      parameters:
        - {name: lines, in: query, schema: {type: integer, default: 100}}
      responses: *responses
  /v1/databases/{name}/recover:
    parameters: *name
    post:
      summary: Open once while assuming fewer storage nodes with old copies. This can lose acknowledged commits.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [max_rollback_nodes]
              properties:
                max_rollback_nodes: {type: integer}
      responses: *responses
  /v1/databases/{name}/rebuild:
    parameters: *name
    post:
      summary: Start rebuilding a volume from its three surviving copies. The other three nodes must be destroyed.
      responses: *responses
  /v1/databases/{name}/usage:
    parameters: *name
    get:
      summary: List the usage by hour. It includes dropped and purged databases of this name, under their ids.
      parameters: &period
        - name: start_time
          in: query
          description: Every UTC hour that overlaps the period counts in full. By default, 24 hours before end_time.
          schema: {type: string, format: date-time}
        - {name: end_time, in: query, description: Exclusive. Now by default., schema: {type: string, format: date-time}}
      responses: &usage_responses
        default: *error
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  usage: {type: array, items: {$ref: "#/components/schemas/Usage"}}
                  incomplete_periods:
                    description: The hours of which etcd may have lost usage, when it was restored or started empty. Absent if there are none.
                    type: array
                    items: {type: object, properties: {start_time: {type: string, format: date-time}, end_time: {type: string, format: date-time}}}
  /v1/usage:
    get:
      summary: Sum the usage of each database over a period
      parameters: *period
      responses: *usage_responses
  /v1/databases/{name}/comparison:
    parameters: *name
    get:
      summary: Compare the hashes of every page across the six copies
      responses: *responses
  /v1/databases/{name}/history:
    parameters: *name
    get:
      summary: List the recent changes of size
      responses: *responses
  /v1/databases/{name}/schedules:
    parameters: *name
    get:
      summary: List the schedules that have not ended
      description: A schedule of a `resize` token has `is_prewarm_restricted`. Only an `admin` token gets the text of `prewarm_error`.
      responses: *responses
    post:
      summary: Raise the minimum size for a period. The reply has the schedule's `id`.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [start_time, end_time, units]
              properties:
                start_time: {type: string, format: date-time}
                end_time: {type: string, format: date-time}
                units: {type: integer}
                prewarm_sql: {type: string}
      responses: *responses
  /v1/databases/{name}/schedules/{id}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: id, in: path, required: true, schema: {type: integer}}
    delete:
      summary: Cancel a schedule
      responses: *responses
  /v1/databases/{name}/sessions:
    parameters: *name
    get:
      summary: List `sessions` with their `wait` and `blocked_by`, blockers first, and their `total_count`
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 100}}
      responses: *responses
  /v1/databases/{name}/sessions/{pid}/cancel:
    parameters: &session
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: pid, in: path, required: true, schema: {type: integer}}
    post:
      summary: Cancel a session's statement. A repeated request cancels the statement that runs then.
      responses: *responses
  /v1/databases/{name}/sessions/{pid}/terminate:
    parameters: *session
    post:
      summary: End a session. A repeated request may get 404.
      responses: *responses
  /v1/databases/{name}/restart:
    parameters: *name
    post:
      summary: Kill the compute. The reply follows its exit, and its successor starts by itself.
      responses: *responses
  /v1/receipts/{hash}:
    parameters:
      - {name: hash, in: path, required: true, description: The hexadecimal SHA-256 of an Idempotency-Key., schema: {type: string}}
    get:
      summary: Say whether a change of the last hour `is_applied`, without making it
      responses: *responses
  /v1/tokens:
    get:
      summary: List the scoped tokens, without their secrets
      responses: *responses
    post:
      summary: Create a token. Only this reply, and a repeat with the same Idempotency-Key, has the `token`.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name, scope]
              properties:
                name: {type: string}
                scope: {type: string, enum: [read, resize, admin]}
                database: {type: string, description: A glob for the names of its databases.}
      responses: *responses
  /v1/tokens/{name}:
    parameters: *name
    delete:
      summary: Revoke a token. The reply is 503 until an agent has stored that too. The token is already refused then.
      responses: *responses
  /v1/audit:
    get:
      summary: List the latest `entries` of the audit log, oldest first
      parameters:
        - {name: database, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
      responses: *responses
components:
  schemas:
    Usage:
      type: object
      required: [name, id, unit_seconds, stored_bytes]
      properties:
        name: {type: string}
        id: {type: string}
        hour: {type: string, format: date-time, description: The start of the hour. Only in the usage by hour.}
        unit_seconds: {type: number}
        replica_unit_seconds: {type: number, description: The part of unit_seconds that the standby and the other replicas used.}
        stored_bytes: {type: integer, description: The largest sampled size of one copy.}
        stored_byte_hours: {type: integer, description: The sum of the hours' stored_bytes. Only in the sums.}
  securitySchemes:
    token: {type: http, scheme: bearer}
