# 175. The API said yes to requests of which it ignored a part

## How it showed
A script asked for a volume with `"replica_count": 5`, got 200, and had three replicas. In the same way a delete ignored `?dry_run=true`,
a misspelt `id`, an `id` in its body, and even the `epoch` that its description lists.

## Cause
serde skips unknown fields, postcard ignores bytes left over, and a handler never sees what it does not extract. Only an attach compared the epoch.

## Fix
Request bodies have `deny_unknown_fields`, and a packed one must be used up. That attribute cannot serve for queries: some handlers read
theirs into two types, and most read none. So one middleware compares the query and the presence of a body with the route's OpenAPI
description, which is made from the handler and covers later routes too. Resize and delete compare the epoch.

## Test
`manager/tests/strict_requests`. Three of its tests walk every operation in the description. All failed before the fix.
