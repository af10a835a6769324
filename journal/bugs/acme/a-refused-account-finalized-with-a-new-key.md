# A refused account could finalize with a new key

At finalize a door screened the request, which has the account's key when it ordered, and not the account's URL. So it packed the order of an account that it refused, if that had changed its key.
Its own endorsement was a no, since that looks at the URL.

Both newOrder and finalize now look at the URL and at the present key. The test is `TestARefusedAccountCannotFinalizeWithANewKey`.
