-- sysbench's oltp_write_only, with a receipt in each transaction. A client's file grows by one byte
-- for each commit that is confirmed. A failed query does not return, so a deadlock counts nothing.
require("oltp_write_only")

local plain_commit, confirmed, file = commit, 0, nil

function commit()
   local round, client = os.getenv("ROUND"), sysbench.tid
   con:query(string.format("INSERT INTO receipts VALUES (%s, %d, %d)", round, client, confirmed + 1))
   plain_commit()
   confirmed = confirmed + 1
   file = file or assert(io.open("confirmed." .. client, "w"))
   assert(file:write("."))
   assert(file:flush())
end
