# disk-nfdump-gets-flows-without-their-realm

## How it showed

An independent test of the logs found it. nfdump had the flows of the realms 300 and 301 in realm 0, and so put them down to another subscriber.

## Cause

Only field 464 told such subscribers apart, and nfdump discards it. DS-Lite had the same fault.

## Fix

A flow's record also has field 234 for a realm, in the new template 304, and field 62 for DS-Lite. Fields 27 and 29, which a block's record has, were tried first: beside field 8, nfdump 1.7.1 shows them as `::100.64.0.1`. Field 464 stays, for collectors that read it.

## Test

`each_kind_of_flow_has_a_record_of_its_own`, in `ipfix.rs`.

## Cost

4 bytes more for a realm's flow, and 16 for one of DS-Lite.
