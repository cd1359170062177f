-- Catalog fields that format 3 adds: a standard body with its dependencies, and a call with its routine's OID.
CREATE FUNCTION sales.count_orders(customer bigint) RETURNS bigint
    BEGIN ATOMIC SELECT count(*) FROM sales.orders WHERE customer_id = customer; END;
CREATE VIEW sales.order_counts AS SELECT id, sales.count_orders(id) FROM sales.customers WHERE id < 10;
