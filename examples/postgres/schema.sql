-- The tables that `semel export` fills, and the procedure that applies one of its lines. See docs/export.md.
create table records (grp int, app text, key text, name text, value jsonb, base64 text, expires timestamptz, primary key (app, key, name));
create table cursors (grp int primary key, cursor text, state text);
create table rejected (line text, why text);

create procedure apply(line text) language plpgsql as $$
declare j jsonb;
begin
  begin
    j := line::jsonb;
  exception when data_exception or program_limit_exceeded or feature_not_supported then
    -- A value that PostgreSQL cannot hold becomes null, so that the record's old value does not stay.
    j := regexp_replace(line, ',"value":.*', '}')::jsonb;
    insert into rejected values (line, sqlerrm);
  end;
  if j ? 'cursor' then
    insert into cursors values ((j->'group')::int, j->>'cursor', j->>'state')
      on conflict (grp) do update set cursor = excluded.cursor, state = excluded.state;
  elsif j ? 'reset' then
    delete from records where grp = (j->'group')::int;
  elsif j ? 'deleted' then
    delete from records where (app, key, name) = (j->>'app', j->>'key', j->>'name');
  else
    insert into records values ((j->'group')::int, j->>'app', j->>'key', j->>'name', j->'value', j->>'base64', (j->>'expires')::timestamptz)
      on conflict (app, key, name) do update set value = excluded.value, base64 = excluded.base64, expires = excluded.expires;
  end if;
exception when data_exception or program_limit_exceeded or feature_not_supported then
  -- PostgreSQL takes neither a zero character nor a very long key. Such a line must not stop the feed.
  insert into rejected values (line, sqlerrm);
end $$;
