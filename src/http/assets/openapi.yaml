openapi: 3.0.3
info:
  title: rpstore HTTP API
  version: "1"
  description: >
    Any node answers for the whole cluster. Every parameter or member NAME that holds a key or a
    value also exists as NAME_base64, for bytes that are not UTF-8. Unknown parameters are refused.
paths:
  /v1/record:
    description: One record, named by key, or by route, time and id.
    parameters:
      - {name: key, in: query, schema: {type: string}}
      - {name: key_base64, in: query, schema: {type: string, format: byte}}
      - {name: route, in: query, schema: {type: string}}
      - {name: time, in: query, schema: {type: string, format: date-time}}
      - {name: id, in: query, schema: {type: string}, description: A write defaults to a hash of the value.}
    get:
      operationId: get
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: insert
      parameters: [{$ref: "#/components/parameters/Deadline"}]
      description: Never overwrites. The same value again succeeds; another value is already_exists.
      requestBody: {$ref: "#/components/requestBodies/Value"}
      responses: &write_responses
        "200":
          description: Stored on two of three replicas. The result holds the key.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: put
      parameters: [{$ref: "#/components/parameters/Deadline"}]
      requestBody: {$ref: "#/components/requestBodies/Value"}
      responses: *write_responses
    delete:
      operationId: erase
      parameters: [{$ref: "#/components/parameters/Deadline"}]
      responses: *write_responses
  /v1/records:
    get:
      operationId: scan
      description: >
        Returns every record of the range, in key order, or an error. A result over 32 MiB is
        refused. To read in pages, set limit, and request the query string in next until a page
        has none.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: Inclusive.}
        - {name: to, in: query, schema: {type: string}, description: Exclusive.}
        - {name: prefix, in: query, schema: {type: string}}
        - name: route
          in: query
          schema: {type: array, items: {type: string}}
          explode: true
          description: The keys that start with one of these routes and a slash.
        - name: from_route
          in: query
          schema: {type: string}
          description: Instead of route, the first of an interval of routes, which compare as bytes.
        - {name: to_route, in: query, schema: {type: string}, description: The first route after the interval.}
        - {name: since, in: query, schema: {type: string}, example: "06:00"}
        - {name: until, in: query, schema: {type: string}, example: "2027-01-08T09:00:00Z"}
        - {name: time_zone, in: query, schema: {type: string, default: UTC}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
        - {name: reverse, in: query, schema: {type: boolean, default: false}}
        - name: require_time
          in: query
          schema: {type: boolean, default: false}
          description: Omits keys without a time. since and until imply it.
        - name: continued
          in: query
          schema: {type: boolean, default: false}
          description: Set by next. It has no effect on the result.
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
        - name: columns
          in: query
          schema: {type: string}
          example: time,id,depot
          description: "Columns from the key and the JSON value instead of records: all, or their names."
        - name: cells
          in: query
          schema: {type: string, enum: [typed, text], default: typed}
          description: With text, each cell of rows is a string, which is empty for a missing member.
        - name: where
          in: query
          schema: {type: array, items: {type: string}}
          explode: true
          example: ["event=damaged,lost", "grams>=1000"]
          description: Conditions that must all hold. limit counts the matches.
        - name: group_by
          in: query
          schema: {type: string}
          example: route,depot
          description: Returns a row for each combination of these columns, with the column count.
        - name: interval
          in: query
          schema: {type: string}
          example: 15m
          description: Also groups by intervals of this length in time_zone, whose starts are the column time.
        - {name: count, in: query, schema: {type: boolean, default: false}, description: Omits the records.}
        - name: timeout
          in: query
          schema: {type: string}
          example: 500ms
          description: How long to wait for an unavailable range, for memory, or for a count or groups; at most 5m.
      responses:
        "200":
          description: The complete result, and the keys that the range resolved to.
          headers:
            Link:
              schema: {type: string}
              description: With format=csv, holds next as <?QUERY>; rel="next".
          content:
            application/json:
              schema:
                type: object
                required: [count]
                properties:
                  from: {type: string}
                  to: {type: string}
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  columns: {type: array, items: {type: string}}
                  rows:
                    description: Each cell has the JSON type of its member, and is null if that is missing.
                    type: array
                    items: {type: array, items: {}}
                  binary_cells:
                    description: The bytes of the cells that are not UTF-8, which rows shows with escapes.
                    type: array
                    items:
                      type: object
                      properties: {row: {type: integer}, column: {type: integer}, value_base64: {type: string}}
                  description: {type: string, description: The times that since and until resolved to.}
                  count: {type: integer}
                  next:
                    type: string
                    description: >
                      The query string of the next page, forward or reverse, with the resolved times.
                      Present if this page has limit records, so the last page may be empty.
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: write
      parameters: [{$ref: "#/components/parameters/Deadline"}]
      description: A batch of at most 8 MiB. It is not atomic, so check failures.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/Record"
                  - properties:
                      operation: {type: string, enum: [insert, put, erase], default: insert}
                      route: {type: string, description: "With time and id, instead of key."}
                      time: {type: string, format: date-time}
                      id: {type: string, description: Defaults to a hash of the value.}
      responses:
        "200":
          description: The number of mutations stored, and the status of every other.
          content:
            application/json:
              schema:
                type: object
                properties:
                  stored: {type: integer}
                  failures:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Error"
                        - properties: {index: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: eraseRange
      description: Needs the role admin.
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, minLength: 1}}
        - {name: to, in: query, required: true, schema: {type: string, minLength: 1}}
        - {$ref: "#/components/parameters/Deadline"}
      responses:
        "200": {description: The range is erased.}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: readChanges
      description: >
        Returns a page of what has changed since cursor. To update a copy, delete erased and lost
        from it, store records, and save cursor. The other parameters are those of a scan, and must
        not change between the requests of one cursor.
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: Omit it to read every record.}
        - {name: shard, in: query, schema: {type: string}, example: 3/16}
        - {name: from, in: query, schema: {type: string}}
        - {name: to, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: route, in: query, schema: {type: array, items: {type: string}}, explode: true}
        - {name: from_route, in: query, schema: {type: string}}
        - {name: to_route, in: query, schema: {type: string}}
        - {name: since, in: query, schema: {type: string}}
        - {name: until, in: query, schema: {type: string}}
        - {name: time_zone, in: query, schema: {type: string, default: UTC}}
        - {name: timeout, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page of a few MiB at most.
          content:
            application/json:
              schema:
                type: object
                required: [erased, lost, records, cursor, complete]
                properties:
                  erased: &intervals
                    type: array
                    items:
                      type: object
                      properties: {from: {type: string}, to: {type: string, nullable: true}}
                  lost: *intervals
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  cursor: {type: string}
                  complete: {type: boolean, description: "If false, the window continues on the next page."}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      responses:
        "200": {description: The output of `rpstore status --json`.}
        default: {$ref: "#/components/responses/Error"}
  /v1/buckets:
    get:
      operationId: listBuckets
      parameters:
        - {name: low, in: query, schema: {type: string}}
        - {name: high, in: query, schema: {type: string}}
        - {name: continued, in: query, schema: {type: boolean}, description: Omits the previous page's buckets.}
      responses:
        "200": {description: "One page of buckets. If present, next holds the parameters of the next page."}
        default: {$ref: "#/components/responses/Error"}
components:
  parameters:
    Deadline:
      name: deadline
      in: query
      schema: {type: string, format: date-time}
      description: >
        The time at which the caller gives up, by the node's clock. The write is never ordered after
        one that begins later. A request that arrives after it is refused as unavailable.
        The parameter is invalid until an upgrade from 0.6.0 is finalized.
  requestBodies:
    Value:
      required: true
      description: The value, as raw bytes, up to 1 MiB.
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
  responses:
    Error:
      description: >
        400 invalid_argument, 403 permission_denied, 404 not_found, 409 already_exists,
        429 overloaded, 503 unavailable, 504 outcome_unknown, 507 disk_full.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Record:
      type: object
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        value: {type: string}
        value_base64: {type: string, format: byte}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
