# Roles

## Where privileges are checked

| Design | Outcome |
| --- | --- |
| At each execution, as PostgreSQL does | Rejected: a lookup for each table on the path of every statement. |
| When a statement is bound, with plans shared only within a role | Chosen. `GRANT` is a catalog change, which already invalidates plans. |

Every key of the plan cache contained the search path, so the role is appended to that string, as an element that names no schema.
No cache can then omit it. An owner without temporary tables has the plain path, unless its text imitates such an element.
Sequences are checked at each call, because `nextval` takes its sequence as a value.

## Where passwords are stored

| Design | Outcome |
| --- | --- |
| In etcd, like the owner's | Rejected: `CREATE ROLE` could not be transactional, and a tenant could write to the control plane. |
| SCRAM in the compute | Rejected: channel binding belongs to the gateway, and unauthenticated bytes would reach the compute. |
| In the catalog, with one query from the gateway for each login | Chosen. Only the user name reaches the compute before authentication. |

The cost is that anyone who knows a database's name can make its compute answer that query.

## One owner

Ownership by other roles would need a check in every DDL statement, and in every cascade. Instead `ddl/authorization.cc` allows a
short list of statements and refuses the rest, so a statement that is added later is refused by default.
