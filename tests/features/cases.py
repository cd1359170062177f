"""The data and the statements that the comparison times. {rows} is the number of orders."""

SCHEMA = """
create table countries (id int primary key, name text not null);
create table customers (id int primary key, country_id int not null references countries, name text not null,
                        email text not null unique, tier text not null, profile jsonb not null, tags text[]);
create table products (id int primary key, name text not null, category int not null, price numeric(10, 2));
create table orders (id bigint primary key, customer_id int not null references customers, status text
    not null,
                     total numeric(12, 2) not null, weight float8, created_at timestamptz not null, note text,
                     token uuid not null);
create table items (order_id bigint references orders on delete cascade, line int,
                    product_id int not null references products, quantity int not null,
                    primary key (order_id, line));
create table documents (id int primary key, version int not null, body text not null);
create table counters (id int primary key, amount bigint not null);
create table events (id bigserial primary key, customer_id int references customers, payload text);
insert into countries select id, 'country ' || id from generate_series(0, 49) id;
insert into customers
    select id, (id::bigint * id % 2500) / 50, 'customer ' || md5(id::text), id || '@example.com',
           case when id % 1000 = 0 then 'gold' else 'basic' end,
           jsonb_build_object('age', id % 70, 'city', 'city ' || id % 300, 'scores', array[id % 7, id % 11],
                              'address', jsonb_build_object('zip', id % 9000, 'street', md5(id::text))),
           array['tag' || id % 10, 'tag' || id % 37]
    from generate_series(0, {rows} / 10 - 1) id;
insert into products
    select id, 'product ' || md5(id::text), id % 40, id % 9000 / 100.0 from generate_series(0, 9999) id;
insert into orders
    select id, id * 7919 % ({rows} / 10),
           case when id % 500 = 0 then 'open' when id % 10 = 0 then 'cancelled' else 'shipped' end,
           id * 104729 % 100000 / 100.0, id % 977 / 8.0,
           timestamptz '2026-01-01 00:00+00' + id * interval '30 s', md5(id::text) || ' note ' || id % 1000,
           md5(id::text)::uuid
    from generate_series(0, {rows}::bigint - 1) id;
insert into items
    select id, line, (id * 31 + line * 977) % 10000, 1 + (id + line) % 5
    from generate_series(0, {rows}::bigint - 1) id, generate_series(1, 2) line;
insert into documents
    select id, 0, (select string_agg(md5(id || '.' || part), ' ') from generate_series(1, 300) part)
    from generate_series(0, {rows} / 200 - 1) id;
create index on orders (customer_id);
create index on orders (created_at);
create index on orders (status);
create index on items (product_id);
create index on customers (country_id);
create index on customers (tier)
"""

# pgbench draws :o (an order), :c (a customer) and :d (a document).
SMALL = {
    "point_read": "select * from orders where id = :o",
    "unique_index": "select id, name from customers where email = :c::int || '@example.com'",
    "secondary_index": "select id, total from orders where customer_id = :c",
    "range_100": "select id, total, created_at from orders where id between :o and :o::bigint + 99",
    "keyset_page": "select id, note from orders where id > :o order by id limit 20",
    "row_comparison_page": "select * from items where (order_id, line) > (:o, 1) order by order_id, line "
                           "limit 20",
    "newest_of_customer": "select id from orders where customer_id = :c order by created_at desc limit 3",
    "two_indexed_filters": "select id from orders where status = 'shipped' and customer_id = :c",
    "in_list": "select id, total from orders where id in (:o, :c, :d, 5, 77, 901, 1234, 4321, 9876, 31337)",
    "or_of_indexes": "select id from orders where id = :o or customer_id = :c",
    "join_4": "select c.name, p.name, i.quantity from orders o join customers c on c.id = o.customer_id "
              "join items i on i.order_id = o.id join products p on p.id = i.product_id where o.id = :o",
    "join_aggregate": "select o.status, sum(i.quantity) from orders o join items i on i.order_id = o.id "
                      "where o.customer_id = :c group by o.status",
    "exists": "select exists (select 1 from orders where customer_id = :c and status = 'cancelled')",
    "min_max": "select min(created_at), max(id) from orders",
    "window": "select id, sum(total) over (order by id) from orders where customer_id = :c",
    "jsonb_fields": "select profile -> 'address' ->> 'zip', profile from customers where id = :c",
    "json_build": "select json_agg(o) from orders o where customer_id = :c",
    "wide_row": "select body from documents where id = :d",
    "formatting": "select to_char(created_at, 'YYYY-MM-DD HH24.MI'), upper(note), round(total * 1.19, 2), "
                  "note ~ '^[0-9a-f]+ note' from orders where id = :o",
    "catalog": "select attname from pg_attribute where attrelid = 'orders'::regclass and attnum > 0",
    "insert_foreign_key": "insert into events (customer_id, payload) values (:c, 'x') returning id",
    "insert_10": "insert into events (payload) select 'row ' || n from generate_series(1, 10) n",
    "upsert": "insert into counters values (:c::int * 16 + :client_id, 1) "
              "on conflict (id) do update set amount = counters.amount + 1",
    "update": "update orders set weight = weight where id = :o::bigint / 16 * 16 + :client_id",
    "update_wide_row": "update documents set version = version + 1 where id = :d::int / 16 * 16 + :client_id",
}

ID_LIST = ", ".join(str(index * 7919 % 100000) for index in range(10000))
VALUES_LIST = ", ".join(f"({index}, {index * 3})" for index in range(-10000, 0))


def make_routine_case(declarations: str, body: str) -> tuple[str, str]:
    """Returns a case that times one call of a PL/pgSQL function, and compares its variable `result`."""
    return (f"create function run_case() returns numeric language plpgsql as $$ declare result bigint := 0; "
            f"{declarations} begin {body}; return result; end $$", "select run_case()")


# Each runs in a transaction that is rolled back. In a tuple, only the last statement is timed.
LARGE: dict[str, str | tuple[str, ...]] = {
    "count": "select count(*) from items",
    "sum_numeric": "select sum(total), avg(total), min(total) from orders",
    "numeric_arithmetic": "select sum(total * 1.19 / 3), sum(round(total / 7, 2)) from orders",
    "statistics": "select round(stddev(total), 4), round(avg(weight)::numeric, 4) from orders",
    "group_few": "select status, count(*), sum(total) from orders group by 1 order by 1",
    "group_many": "select count(*) from (select customer_id, sum(total) from orders group by 1) g",
    "group_text": "select count(*) from (select note, count(*) from orders group by 1) g",
    "group_month": "select date_trunc('month', created_at), count(*) from orders group by 1 order by 1",
    "count_distinct": "select count(distinct customer_id), count(distinct total) from orders",
    "string_agg": "select sum(length(s)) from (select string_agg(note, ',' order by id) s from orders "
                  "group by customer_id) g",
    "sort_numeric": "select id from orders order by total, id offset {rows} - 1",
    "sort_text": "select id from orders order by note offset {rows} - 1",
    "top_10": "select id from orders order by total desc, id limit 10",
    "deep_offset": "select note from orders order by created_at offset {rows} / 2 limit 5",
    "distinct_on": "select sum(id) from (select distinct on (customer_id) id from orders "
                   "order by customer_id, created_at desc) g",
    "window_rank": "select sum(r) from (select rank() over (partition by customer_id order by total) r "
                   "from orders) w",
    "window_frame": "select sum(s) from (select sum(total) over (order by id rows 100 preceding) s from "
                    "orders) w",
    "join_by_key": "select count(*), sum(o.total) from orders o join items i on i.order_id = o.id",
    "join_star": "select n.name, sum(i.quantity * p.price) from items i join products p on p.id = "
                 "i.product_id "
                 "join orders o on o.id = i.order_id join customers c on c.id = o.customer_id "
                 "join countries n on n.id = c.country_id group by 1 order by 1",
    "join_rare_value": "select count(*), sum(o.total) from customers c join orders o on o.customer_id = c.id "
                       "where c.tier = 'gold'",
    "join_common_value": "select count(*), max(o.note) from customers c join orders o on o.customer_id = "
                         "c.id "
                         "where c.tier = 'basic' and o.status = 'shipped'",
    "join_unindexed_filter": "select sum(i.quantity) from products p join items i on i.product_id = p.id "
                             "where p.name = 'product ' || md5('77')",
    "join_text": "select count(*) from orders a join orders b on a.note = b.note",
    "left_join": "select count(*) from customers c left join orders o on o.customer_id = c.id "
                 "and o.status = 'open' where o.id is null",
    "not_exists": "select count(*) from orders o where not exists "
                  "(select 1 from items i where i.order_id = o.id and i.quantity = 5)",
    "not_in": "select count(*) from customers where id not in (select customer_id from orders where total < "
              "5)",
    "correlated": "select sum((select max(total) from orders o where o.customer_id = c.id)) from customers c",
    "lateral_top": "select sum(o.id) from customers c, lateral (select id from orders where customer_id = "
                   "c.id "
                   "order by created_at desc limit 1) o",
    "union": "select count(*) from (select customer_id from orders union select product_id from items) u",
    "except": "select count(*) from (select id from orders except select order_id from items where line = "
              "1) e",
    "recursive": "with recursive r(n) as (select 1 union all select n + 1 from r where n < {rows}) "
                 "select sum(n) from r",
    "index_rare_value": "select sum(total) from orders where status = 'open'",
    "index_common_value": "select sum(total) from orders where status = 'shipped'",
    "index_range": "select sum(total) from orders where customer_id < {rows} / 100",
    "time_range": "select sum(total) from orders where created_at between '2026-01-10' and '2026-02-10'",
    "like": "select count(*) from orders where note like '%abc%'",
    "ilike": "select count(*) from orders where note ilike '%ABC%NOTE%'",
    "regex": "select count(*) from orders where note ~ 'a[0-9]+f note 1'",
    "regexp_replace": "select sum(length(regexp_replace(name, '[0-9]+', '#', 'g'))) from customers",
    "strings": "select max(upper(substr(note, 3, 9)) || replace(note, 'a', 'bb') || split_part(note, ' ', "
               "3)) "
               "from orders",
    "casts": "select max(total::text), max(created_at::text), max(token::text), max(weight::text) from "
             "orders",
    "to_char": "select max(to_char(created_at, 'YYYY-MM-DD HH24')), sum(extract(dow from created_at)) from "
               "orders",
    "time_zone": "select max(created_at at time zone 'Europe/Berlin'), max(created_at + interval '1 month') "
                 "from orders",
    "md5": "select max(md5(note)) from orders",
    "in_list_10000": f"select sum(total) from orders where id in ({ID_LIST})",
    "in_list_filter": f"select count(*) from orders where id % 100000 in ({ID_LIST})",
    "jsonb_filter": "select count(*) from customers where profile -> 'address' ->> 'zip' = '77'",
    "jsonb_contains": "select count(*) from customers where profile @> '{{\"city\": \"city 7\"}}'",
    "jsonb_round_trip": "select count(*) from customers where profile::text::jsonb = profile",
    "jsonb_set": "select sum(length(jsonb_set(profile, '{{age}}', '1')::text)) from customers",
    "jsonb_agg": "select jsonb_array_length(jsonb_agg(to_jsonb(c))) from customers c",
    "jsonb_each": "select count(value) from customers, jsonb_each(profile)",
    "arrays": "select tag, count(*) from customers, unnest(tags) tag where tags && '{{tag3}}' group by 1 "
              "order by 1",
    "wide_rows": "select count(*) from documents where body like '%abcde%'",
    "wide_rows_narrow_read": "select sum(version), count(*) from documents where version < 0",
    "join_union_all": "select sum(u.id) from customers c join (select id, customer_id from orders union all "
                      "select order_id, product_id from items) u on u.customer_id = c.id where c.id < 20",
    "join_grouped_subquery": "select sum(g.amount) from customers c join (select customer_id, sum(total) "
                             "amount "
                             "from orders group by 1) g on g.customer_id = c.id where c.id < 20",
    "join_with_or": "select count(*) from products p join orders o on o.id = p.id or o.customer_id = p.id",
    "join_by_range": "select count(*) from customers c join orders o on o.id between c.id * 9 and c.id * 9 "
                     "+ 3",
    "join_12": "select count(*) from countries c0 "
               + " ".join(f"join countries c{n} on c{n}.id = c{n - 1}.id" for n in range(1, 12)),
    "join_ordered_limit": "select o.id from orders o join customers c on c.id = o.customer_id "
                          "where c.country_id = 7 order by o.created_at desc limit 20",
    "ordered_limit_rare_value": "select id from orders where customer_id = 77 order by created_at limit 1",
    "ordered_limit_common_value": "select id from orders where status = 'shipped' order by created_at desc "
                                  "limit 9",
    "full_join": "select count(*) from customers c full join products p on p.id = c.id * 3",
    "in_subquery_or": "select count(*) from orders where total > 999 or id in "
                      "(select order_id from items where product_id = 5)",
    "tuple_in_list": "select count(*) from items where (order_id, line) in ("
                     + ", ".join(f"({n * 37}, {n % 3})" for n in range(1000)) + ")",
    "catalog_join": "select count(*) from information_schema.columns where table_name = 'orders'",
    "update_one_row_10000_times": "update products set category = category + 1 where id = 1;" * 10000,
    "savepoints": ";".join(f"savepoint s; insert into counters values ({-n - 1}, 0); release s"
                           for n in range(5000)),
    "routine_arithmetic": make_routine_case(
        "", "for n in 1..{rows} loop result := (result + n * 3) % 1000003; end loop"),
    "routine_point_reads": make_routine_case(
        "customer int;", "for n in 1..{rows} / 20 loop select customer_id into customer from orders "
        "where id = n * 7; result := result + customer; end loop"),
    "routine_row_loop": make_routine_case(
        "item record;", "for item in select * from items where line = 1 loop "
        "result := result + item.quantity; end loop"),
    "routine_array_assignment": make_routine_case(
        "numbers int[];", "for n in 1..{rows} / 50 loop numbers[n] := n % 97; end loop; "
        "select sum(element) into result from unnest(numbers) element"),
    "routine_array_append": make_routine_case(
        "labels text[];", "for n in 1..{rows} / 50 loop labels := array_append(labels, 'seat ' || n); "
        "end loop; result := length(array_to_string(labels, ''))"),
    "routine_caught_errors": make_routine_case(
        "", "for n in 1..{rows} / 50 loop begin result := result + 10 / (n % 2); "
        "exception when division_by_zero then result := result + 1; end; end loop"),
    "routine_for_each_row": ("create function add_fee(amount numeric) returns numeric language plpgsql "
                             "as $$ begin return amount + least(amount / 10, 5); end $$",
                             "select sum(add_fee(total)) from orders"),
    "row_trigger": ("create function double_amount() returns trigger language plpgsql "
                    "as $$ begin new.amount := 2 * new.amount; return new; end $$",
                    "create trigger double_amount before insert on counters for each row "
                    "execute function double_amount()",
                    "insert into counters select -n, n from generate_series(1, {rows} / 5) n"),
    "copy_to": "copy orders to stdout",
    "copy_to_csv": "copy customers to stdout (format csv)",
    "insert_values": f"insert into counters values {VALUES_LIST}",
    "insert_select": ("create table copies (like orders including indexes)",
                      "insert into copies select * from orders"),
    "insert_foreign_keys": "insert into items select id, 3, id % 10000, 1 from orders where id % 4 = 0",
    "upsert": "insert into products select id, 'new', 1, 1 from generate_series(0, 99999) id "
              "on conflict (id) do update set name = excluded.name",
    "create_table_as": "create table copies as select * from orders",
    "update_all": "update orders set weight = weight + 1",
    "update_indexed": "update orders set created_at = created_at + interval '1 h' where id % 4 = 0",
    "update_from": "update orders o set total = total + 1 from customers c "
                   "where c.id = o.customer_id and c.country_id < 10",
    "update_jsonb": "update customers set profile = profile || '{{\"seen\": true}}'",
    "update_wide_rows": "update documents set body = 'x' || body",
    "delete_range": "delete from items where order_id < {rows} / 2",
    "delete_cascade": "delete from orders where id % 10 = 3",
    "select_for_update": "select count(*) from (select 1 from orders where id % 4 = 0 for update) l",
    "create_index_integer": "create index on items (quantity, product_id)",
    "create_index_text": "create index on orders (note)",
    "create_unique_index": "create unique index on orders (token)",
    "add_primary_key": ("create table copies as select * from orders",
                        "alter table copies add primary key (id)"),
    "add_random_primary_key": ("create table copies as select * from orders",
                               "alter table copies add primary key (token)"),
    "add_foreign_key": "alter table items add foreign key (product_id) references products",
    "add_check": "alter table orders add check (total >= 0)",
    "change_type": "alter table orders alter weight type numeric",
    "create_100_tables": ";".join(f"create table table_{n} (id serial primary key, name text unique)"
                                  for n in range(100)),
}
