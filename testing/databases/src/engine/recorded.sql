-- The transaction of TPC-B, with a receipt.
\set account random(1, 100000 * :scale)
\set teller random(1, 10 * :scale)
\set branch random(1, :scale)
\set amount random(-5000, 5000)
\set number :number + 1
BEGIN;
INSERT INTO receipts VALUES (:round, :client_id, :number);
INSERT INTO pgbench_history VALUES (:teller, :branch, :account, :amount, now());
UPDATE pgbench_accounts SET abalance = abalance + :amount WHERE aid = :account;
UPDATE pgbench_tellers SET tbalance = tbalance + :amount WHERE tid = :teller;
UPDATE pgbench_branches SET bbalance = bbalance + :amount WHERE bid = :branch;
COMMIT;
