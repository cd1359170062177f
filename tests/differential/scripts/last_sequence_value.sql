-- Only nextval chooses the sequence of lastval. setval changes a sequence's currval.
CREATE SEQUENCE purchase_id;
CREATE SEQUENCE invoice_number;
SELECT setval('invoice_number', 50);
SELECT lastval();
SELECT currval('invoice_number');
SELECT nextval('purchase_id'), setval('invoice_number', 60), lastval(), currval('invoice_number');
SELECT setval('purchase_id', 70), lastval();
SELECT setval('purchase_id', 80, false), lastval();
SELECT nextval('invoice_number'), setval('purchase_id', 90), lastval();
DISCARD SEQUENCES;
SELECT setval('invoice_number', 5);
SELECT lastval();
